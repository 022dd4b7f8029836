# Which thread runs where

The accept p99 of short runs fell from 14 to 27 ms to 7 to 9 ms. The largest cause was a gateway loop on the core of the disk's interrupts. Runs of 60 s are
worse: 9 to 44 ms on a quiet host.

Each figure is one run of 8 to 24 s with three nodes at 300,000 orders/s, on a virtual 32-core AMD EPYC. The builds had extra timers, and most runs were not audited.
Times are in ms. About half of all runs had 3 to 12 cores stolen and a p99 of 26 to 1,027 ms. They decided nothing and are left out of the tables, and the later
experiments skipped a host that a short probe found busy. **With 9 or more cores stolen, 8 to 37% of the orders were shed.**

## Followers' applies

| With roomy limits | p50 | p99 |
|---|---|---|
| On the leaders' loops | 3.8 | 13.3 |
| In a loop's spare time, with four gateway loops (30c866d6, removed in f1542232) | 2.9 | 7.7 |
| **In the background**, with three | 2.7 | 11.1 |

These runs still had a loop on the interrupt core, so the comparison is worth repeating.

A background thread for each replica made 136 threads, which delayed the ledger's loops and the load generator whenever the rate doubled. On `price-move`:

| Apply threads | Worst second of the move | `overloaded` | Stolen cores |
|---|---|---|---|
| One a replica | 107, 291 | 26,333 and 157,435 | 0.0, 0.6 |
| Set to `SCHED_IDLE` from outside, with a window of 32,768 | 14 | 0 | 0.1 |
| Nice 15 (7d384ca3) | 118 | 24,994 | 0.3 |
| `SCHED_IDLE` for batches of 16 KiB or more (637971cd, removed in 42f21313) | 60, 92; up to 1,262 before the move | 0 | 1.3, 0.3 |
| **Three shared threads a node** (52ae0fed) | 22, 70 | 0 | 1.3, 0.1 |

*Wrong guess: idle priority is free.* A safepoint waits for every running Java thread, and took up to 148 ms. In the first two rows a mistake left the load generator three threads instead of eight.

## Pinning

Alternating within one run, pinned gateway loops had a p50 of 2.5 and a p99 of 11, against 4.0 and 18.

*Wrong guess: the slowest loop is that of the busiest gateway.* It was always some node's first loop, whatever its load, and its profile was slower everywhere.
That loop had core 31, which took all interrupts of the disk's single queue.

| Each row adds to the previous one | p50 | p99 | Cancel p99 | Gateway iterations over 1 ms, s per s | Stolen cores |
|---|---|---|---|---|---|
| Gateway loops and log threads pinned | 3.1 | 27.4 | 49 | 1.0 | 0.07 |
| [Balanced leaders](leader-balance.md), merged trade prices, six entries in flight | 2.8 | 14.7 | 26 | 0.84 | 0.06 |
| No thread on the interrupt core | 2.7 | 8.7 | 17 | 0.09 | 0.15 |
| The load generator off the pinned cores | 2.4 | 8.1 | 14 | 0.07 | 0.06 |
| Engine loops pinned too | 2.4 | 6.8 | 11 | 0.05 | 0.05 |

Six entries in flight instead of three took the mean `queue` stage from 0.6 to 0.25 ms.

These gained nothing: polling followers first and flushing twice an iteration; engine loops without their pause; four gateway loops; threads that keep idle cores
awake (p99 97). Polling engine loops ran only on a busy host.

## A member's window

The hottest gateway takes over 100,000 requests/s, so a window of 4,096 capped its rate once a commit took about 30 ms. The window now grows by twice the
bandwidth-delay product, up to 16,384. `AdmissionControlTest` shows the effect; it was not timed singly on real processes.

## What remains

- A commit takes 1.5 to 1.9 ms around a sync of 0.45. It waits for the previous sync, and for four loop iterations.
- At 30,000 orders/s the p99 is still 5.0 ms, because 3% of the orders miss a slice.
- A run of 200 s, before the last two changes, had a p99 of 9, 24, 115 and 22 by minute, and rejected 218 orders in 100,000. Syncs slowed about every 33 s, to up to 123 ms.
  The guess is the host's writeback: the nodes had written 39 GB. Each node had one collection, of 33 to 39 ms.
- In a 60 s run of seed 203, the busiest shard's loop spent 22 s in iterations of 1 to 121 ms, and its leader was replaced as slow. The untested guess is that
  its congestion holds back the gateways, and causes the p99 of 20 to 44 ms on quiet hosts.
- `price-move` with seed 211 shed nothing on one machine and 80,839 orders on another. In the first run the audit passed, but did not judge the
  rejects. The cause is unknown: `ClusterAudit.compareHistoryWithLogs` has several, and `scenario` prints one message for all.
