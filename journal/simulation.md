# The seeded simulator

## Problem

The promises concern every instant, across groups, under any combination of faults. Real processes reach few interleavings
and cannot repeat one.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Whose state is checked? | A further copy of each group, which applies an entry when the first replica does. It never loads a snapshot, so it is also the reference for snapshot bugs. | The leader's state: under faults there is often no leader, or two. |
| Which checks run after a step? | Those of the audit. Each is written once, and the simulator tests the audit too. | A second set for the simulator. |
| How is durability checked? | The entry's bytes must be in the synced sectors of two disks. Both planted bugs of this kind fail at seed 1. | Waiting for a power loss to fall into a window of one sync. |
| How are bugs planted? | Patches on a scratch copy. They can become outdated, which the script reports. | Flags in production code. |

Running the whole audit after every entry raised the CPU time of a seed from about 0.3 s to between 0.4 and 0.55 s, on a
busy machine.

## Reaching the hard cases

The first 1,000 seeds passed, and their counts showed how little that meant. Fences were rare, because the end of any
partition healed all of them, and most replaces named a rejected order. Now each partition ends by itself, a gateway returns
at about the time of its fence once per seed on average, and the workload forgets rejected orders. The three changes were
measured together. Per 1,000 seeds:

| Count | Before | After |
|---|---:|---:|
| Fenced epochs | 276 | 1,061 |
| Orders cancelled by a fence | 933 | 4,119 |
| Replaces refused by a fence | 4 | 77 |
| Successful replaces | 31,888 | 51,654 |

## What it found

| Finding | Where the fault was |
|---|---|
| An engine restored from a snapshot sent other bytes than its peers, in 11 of the first 100 seeds. | The engine: it left one field of `Mark` unset in a reused buffer. The failures ended once it set that field. |
| Runs with a reclaim violated the first promise. | The audit: its running total kept the reclaimed loans. |
| A settlement threw an exception. | The audit, for a member without positions. |
| A node stayed stopped after the faults had ended, in 4 of 600 runs of `ChannelFaultTest`. | The fault injector: it left a sync failure armed. |
| The same in seed 7386. | The fault injector: the sync failed during a pause, so the node stopped just after the last restart. |

At commit `c96f67e`, seeds 1,001 to 11,000 took 71 minutes of CPU time, and 7386 was the only failure. All 18 planted bugs
were caught there: 8 by seed 1, 15 by seed 9, and the last, `incomplete-snapshot`, by seed 34. That is why the build runs 60 seeds.

## The check that catches each planted bug, at commit 740bf6b

| Caught by | Patches |
|---|---|
| `DurabilityCheck` | `acknowledge-before-sync`, `commit-without-follower`, `commit-without-leader`, `acknowledge-before-shared-sync`, `acknowledge-pending-batch` |
| `GroupMonitor` | `vote-with-old-disk`, `overwrite-retained-frames`, `release-unsaved-frames`, `skip-log-replay`, `incomplete-snapshot`, `snapshot-without-scan-position` |
| `PromiseCheck` | `reclaim-on-timeout-alone`, `reclaim-on-first-barrier`, `count-return-after-reclaim`, `accept-fenced-order`, `trade-selected-order`, `complete-before-last-cancel`, `accept-fenced-grant`, `reuse-fenced-credit`, `withdraw-before-recall`, `no-duplicate-transfer-check`, `skip-group-limit`, `leak-reserved-lots`, `book-engine-lots-to-gateway`, `accept-before-admission`, `replace-without-engine-lots`, `reject-without-sequence-number` |
| `ChangeCheck` | `trade-in-unconfirmed-epoch`, `complete-without-silent-gateway` |
| `ProgressCheck` | `no-fence-without-loan`, `setting-awaits-every-stage`, `setting-waits-for-other-subjects`, `fence-while-cut-off`, `fence-despite-peer-report`, `start-timeout-after-outage`, `no-relay`, `exclude-behind-broken-link` |
| `DisconnectCheck` | `lose-gateway-without-survey`, `report-loss-late` |
| `CancelCheck` | `place-behind-cancel-all`, `forward-cancel-of-other-order` |
| One answer per request | `no-duplicate-request-check`, `acknowledge-uncommitted-message`, `no-channel-rewind` |

## The checks of release 0.4.0, at commit ca263ee5

| Command | Result | Duration on a busy machine |
|---|---|---|
| `THREAD_COUNT=3 simulation/planted-bugs/run` | 50 of 50 caught, and each of those seeds passes without its patch | 51 minutes |
| `replication/planted-bugs/run` | 9 of 9 caught | 7 minutes |
| `model/run --large`, in a heap of 32 GB | 99 checks, no unexpected result | 39 minutes |

All but one of the 50 were caught by seed 50. `no-channel-rewind` took 421 seeds, so the build's seeds alone would miss it.
