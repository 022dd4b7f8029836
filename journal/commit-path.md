# The commit path, and the seconds that set the p99

Three changes were kept: both followers receive each entry, a backlog is split into short entries, and a drain rate is known from the start of the
traffic. **None reaches the target of 3 ms, and the evidence for the last two is thin.** A typical second at 300,000 orders/s still has a p99 of 9 to 10 ms.

[A trace of the commit](commit-trace.md) continues this work, and corrects the verdict on step 3.

All runs had 48 gateways, 16 engines and seed 302 on a virtual 32-core AMD EPYC, and no audit. Times are in ms. Over half of the runs had 1.4 to 10 cores
stolen. The switches and timers of these experiments were not kept.

## Problem

A run's p99 is set by a few seconds. One quiet run of 57 s had a p99 of 180, although 54 seconds were under 50. A log of slow iterations, slow syncs, leader changes
and congestion signals showed four causes:

| Cause | Effect | State |
|---|---|---|
| A stall of 50 to 100 ms, of the disk or a virtual core | Often 2 to 4 s with a p99 of 700, and 100,000 rejects | Reduced |
| The first second | A p99 of up to 148 | Changed, see below |
| Iterations of 80 to 125 ms on the loop of shard 0, about every 10 s | Seconds with a p99 of 37 to 108 | Open; not traced. They were under 50 ms in a run without short entries, so shards keep long ones |
| A young collection of a node, about once a minute | 48 | Open |

*Wrong guess: leader changes.* Nearly all were `LeaderBalancer`'s, and the new leader served after 1 to 42 ms. Snapshots did not coincide with bad seconds either.

## Short entries

After a stall, one poll applied up to seven entries of 256 KiB, and iterations took 100 to 190 ms. A commit waits for several iterations on two loops, so the
next entries were as large. The channels to all groups of those loops then counted as congested, and admission control held back and shed orders.

An entry of a gateway or an engine now takes 8 KiB of input. Full entries may exceed the pipeline's depth, up to the same 1.5 MiB as before, so a long round trip still
caps no rate. A leader applies 8 KiB of log in a poll instead of 2.

All write-ahead logs were stopped for 90 ms every 4 or 5 s, and the variants alternated within one run. Each figure covers one stall:

| Stolen cores | Entry, KiB | Poll, KiB | p99 | Rejects, thousands |
|---|---|---|---|---|
| 0.39 | 256 | 2 | 66, 255, 634, 745 | 0, 3, 138, 141 |
| | 8 | 2 | 68, 274, 405 | 0, 28, 33 |
| | 8, with step 4 | 2 | 78, 89, 94, 499 | 0, 0, 24, 81 |
| 1.6 | 256 | 24 | 151, 215, 222, 514, 753 | 0, 4, 80, 85, 110 |
| | 8 | 12 | 71, 239, 288, 509 | 0, 0, 14, 16 |
| | 8, with step 4 | 24 | 354, 532, 548 | 29, 42, 45 |
| | 8 | 48 | 573, 585, 638, 647 | 2, 58, 103, 182 |
| 10.1 | 256 | 2 | 199 to 651 | 232 to 468 |
| | **8** | **8** | 228 to 589 | 223 to 443 |

The ranges overlap, and a stall can still cause rejects. With 2 KiB a poll, the busiest gateway's own commits took up to 700 ms, and from 24 KiB on the other
groups suffered again. So 8 KiB is an interpolation: its only alternating run met an overloaded host. In the first two runs the shards had short entries too.

## The first second

`DrainRate` averaged from 0 over 400 ms, so after 100 ms it showed a quarter of the real rate. Gateways then counted 512 requests in flight as a delay of 200 ms. After one
congestion signal, the pacing at twice that rate held orders back for a second. The average is now divided by the weight of its samples.

Before, every run with that log held requests back in its first seconds, and the first second on a quiet host had a p99 of 14 to 148. The one quiet run afterwards held none back,
and had 13. The three runs that alternated with it had 6 to 8 cores stolen, and 1,286 and 1,376 before against 1,368 after. **So the gain is not established.**

## Steps of the commit path

Release 0.4.0 with the later bug fixes, at 150,000 orders/s, in three alternating runs of 12 s. A gateway's commit stayed at 1.2 to 1.6 around a sync of 0.4.

| Change | p99 | Cores |
|---|---|---|
| None | 6.74, 6.18, 6.22 | 19.9 |
| 1. Engine loops poll | 5.57, 6.27, 5.93 | 22.3 |
| **2. Both followers receive each entry at once** | 5.13, 6.29, 5.36 | 20.1 |
| 3. The log thread runs on the interrupt core | 7.93, 7.72, 7.49 | |
| All three | 5.35, 6.56, 4.95 | |

At 300,000 orders/s the variant changed every second, in random order, within a run of 66 s with 0.13 cores stolen. These are medians of about nine seconds each:

| Change | p50 | p99: quartiles | Cancel p50 | The load generator's p99 |
|---|---|---|---|---|
| None (short entries, 24 KiB a poll) | 3.46 | 9.7, 10.0, 14.1 | 6.6 | 1.14 |
| 2 KiB a poll | 3.66 | 9.4, 10.0, 14.3 | 6.8 | 1.52 |
| 1, and other loops are woken before the applies | 3.58 | 8.7, 11.4, 36.6 | 6.1 | 1.18 |
| **2** | 3.58 | 8.2, 9.2, 9.9 | 6.6 | 1.35 |
| 4. Followers are served first, and again every 50 µs between leaders | 3.38 | 9.8, 10.4, 11.5 | 6.4 | 0.97 |
| A scheduler slice of 100 µs for shard loops and the load generator | 3.55 | 9.2, 10.8, 13.4 | 6.8 | 1.01 |
| All four | 3.18 | 8.7, 9.3, 11.3 | 5.7 | 1.06 |

Only step 2 was kept, for shared nodes on a fast network. It was not timed on separate hosts.

With 3.1 cores stolen, the median p99 was 35 unchanged, 22 with step 2, 34 with Reno instead of BBR, 31 with pinned shard loops, 28 with three entries in flight, and
56 with segment writes of 32 KiB. That is too noisy to decide anything. One engine loop a node ran three times, but never alternately; it deserves a comparison.

*Mistake:* the first three sets of such runs timed their switches from the load generator's warm-up, so their figures by variant were discarded.

## JIT flags

With the JVM's default trap limits, the followers' applies took 5.2 cores instead of 6.9, and the gateway loops 5.9 instead of 6.5 in user mode. But the first two seconds had a p99
of 643 and 721, against 14 and 19, probably from deoptimization. The flags stay. A warm-up that takes the real traffic's branches would gain that time.
