# What set the p99 of a minute

A typical second had a p99 of 5 to 6 ms, but a run of 60 s had 18 to 214, and up to 157,000 rejects. After four changes, three runs on one host had 5 to 7. **[Those of the release](../docs/performance.md#results), on another host, had 5.6 and 14.7, and 99 with 6 cores stolen.**
The second of those stayed slow from 41 s on, untraced, so the stalls may only be rarer.
All runs had 300,000 orders/s on a virtual 32-core AMD EPYC. A temporary build logged each slow sync, iteration, apply and safepoint, and could change a variant every 2 s. Times are in ms.

## The host's disk

In all four traced runs of 60 s, 3 to 25 consecutive seconds had 200 syncs each of 5 to 50 ms, from 32 to 49 s into the tape. A C program with three logs and three segment writers reproduced that:

| New bytes in segments, MB/s | Stalls |
|---|---|
| 255, on a shared machine | From 53 s on; none in a second run |
| 255, but in reused files | None in 75 s |
| 225 | From 32 to 55 s; at 78 s in a second run |
| 165; 135 | None in 80 s; none in 110 s |

The likely cause is the host's write-back of its page cache, every 30 s; it cannot be seen from the guest. Pausing the segment writers for half of each second did not spare the logs.
The cluster wrote about 240 MB/s of new bytes. With [a third fewer](entry-packing.md#a-context-for-each-term), three runs of three on one host had no stall. That host did not run the old format, so the evidence is the contrast with the earlier four.

*Wrong guess, for an hour:* a second run at 225 MB/s without an early stall showed that the rate does not matter.

## Slices while commits are slow

A stall of 3 s caused 370 to 990 rejected orders, and 28 times as many rejected replaces. `benchmarks/run policies --slow-sync-ms` shows why. The market maker's frozen funds double, and its pool runs empty.
The shard then answered a request with what it had, and set the gateway's level to that. So the busiest gateway returned every release to the shard just while it lacked credit. No sweep was involved.

False rejects in 100,000, at full size in simulated time, with a scratch model of the same disk:

| Policy | Syncs of 6 ms, seed 413 | Seed 415 | Syncs of 3 ms from the open | Requests in 1,000, drain at 90% |
|---|---|---|---|---|
| Before | 468 | 178 | 21 | 10.4 |
| A short grant keeps the level | 151 | | | |
| 75% of the gateways' funds by demand, not 40% | 214 | | | |
| **Both** | 34 | | | 11.1 |
| Both, and at most 100 ms of claims instead of 150 | 14 | 16 | 1.7 | 11.3 |
| The same, and an allowance of two levels | | 26 | 1.7 | |
| A level of at least 50 ms of claims | 59 | | | |

Failovers, collections and the price move were unchanged. The limit of 100 ms lost on the small tape with late releases (86 to 111 against 54 to 77), and was dropped. A kept level overstates the idle funds,
which stopped the trims in a steady drain. So the targets are now computed before the grants, while the requests state what is left. The full-size figures precede that correction.

## Loops

| Loops of a node | A typical second's p50, p99 | Comment |
|---|---|---|
| Followers on loops of their own (46047e05, f3b57c02; removed in 65e65ec6) | 2.7, 9.7 | 0.4 cores stolen. Shards and applies waited 4 cores |
| 3 for gateways, 2 for engines, 1 for shards | 2.4, 5.8 | |
| 3, 1, 1 | 2.3, 5.5 | The engines' loop is saturated |
| 4, 1, 1 | 2.3, 7.2 | 0.3 cores stolen |
| 4, 2, 1 (a1aab82f; removed in d70c165d) | 1.9, 4.6 in 16 s; 2.0, 6.1 in 60 s | The shards waited 1.2 cores, with iterations of 50 ms, and a stall became an overload |
| **3, 2, 1, the shards' loop pinned too** | 2.3 to 2.5, 5.0 to 6.4 | A shard's commit takes 0.75 instead of 1.5, and its long applies are gone |

No gain: nothing pinned (p99 88), engine loops that block, twelve entries in flight, one socket write an iteration (10.9 against 6 to 10), followers' applies every 200 ms, no prefetch of channels.
One core of stolen time doubles every latency.

## Discarded code

`-XX:+LogCompilation` showed what the warm-up had missed. The first query discarded the code that applies entries, and the first fill of a large account that of a shard. The warm-up now has both.
Initializing all classes in advance did not help, because a `new` traps until its own constant is resolved. The first order that waits for lots at an engine still discards code. None of this was timed alone.

## What remains

A young collection of 30 to 55 ms sets the worst second, about once a minute on each node. The commit takes 1.5 ms around a sync of 0.4, and 2.4% of the orders need two.
