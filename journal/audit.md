# The audit

## Checking "at any instant" from separate logs

Committed margin is spread over 68 logs with no common clock.

1. **Merge by wall time.** Rejected on paper: clocks may jump, and a fill is frozen at its gateway and collected at the ledger at the same moment, so a plain sum raises false alarms.
2. **Replay in causal order with global sums.** Rejected on paper: it checks one interleaving of many, makes groups wait for each other, and needs a consistent starting cut, which trimmed logs do not have.
3. **Local invariants plus channel digests.** Chosen. Holders use no more than they received, shards lend no more than exists, channels deliver what was sent. Together these cover every consistent cut, and each group can start from its own snapshot on its own thread.

Digests cover 1 KiB blocks of the channel's stream position. A running checksum would need both ends to start at one message, and a checksum per message would take several hundred MB at full size.

The gateway's model counts only confirmed versions of an order, because events do not show pending replaces. That is a lower bound; the exact balance is compared with the state at the end.

The first version passed six scenarios on real processes, yet had two bugs, which the seeded simulator found: a cached total kept reclaimed loans, so any lost gateway failed the audit, and settling a member without positions threw an exception.

## What is a false reject

"It fitted when it was sent" fails on races. In `position-limit-race` on the `small` preset, 232 orders had to be rejected and exactly 232 were, yet 80 of them fitted when sent: gateways do not decide in send order. "It fitted when it was answered" errs the same way after any later release. A reject therefore counts as false if no moment between the two justifies it. This lets a slow answer hide behind a wider window, so the rejects that fitted only at first are printed too.

Releasing margin when `cancelled` arrives would excuse a slow cancel path. It is released when the cancel is sent, for the lots that the cancel turns out to remove.

## Speed

A minute at peak is 75 million rows. Times are for 8.3 million rows and the logs of a stopped 27-process cluster, on a shared 32-core machine at a load average of about 20, one run each. About 5 s of each is start-up and the final comparison.

| Version | Time |
|---|---|
| One parser, one thread for each of the two checkers | 23.2 s |
| Blocks of 4 MiB parsed in parallel, and rows checked in 16 partitions by account | 13.6 s |
| The ideal exchange overlaps the next block, and log entries are compared in bulk | 12.0 s |

Partitions by member were rejected on paper: one member has 40% of the rows, and groups span members. The ideal exchange therefore stays sequential. It is the bottleneck when rejects are many: a full-size run of 12 million rows with 790,000 rejects took 29 s, at a load average of 100.
