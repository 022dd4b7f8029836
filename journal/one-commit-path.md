# One commit path

With roomy limits, accept p50 fell from 3.2 to 1.1 ms and p99 from 7.6 to 3.6 ms in the quietest runs. The same settings gave 2.0
and 8.1 ms with 1.25 cores stolen. Every figure here is one unaudited run of 8 s, on a virtual 32-core AMD EPYC with three nodes and
300,000 new orders/s: `benchmarks/run load --preset tidemark --nodes 3 --duration 8 --skip-audit`. The market makers' replaces only shrank
their quotes then. Stolen time varied as much as the variants did, so only large differences mean anything.

## Where the time went

With `--limit-room 16`. Stages are the gateways' means. Times are in ms.

| Variant | p50 | p99 | Queue | Commit | Sync | Stolen cores |
|---|---|---|---|---|---|---|
| The shared path of 0.2.0: 10 loops a node, pauses of 400 and 800 µs | 3.19 | 7.6 | 1.02 | 1.82 | 0.38 | 0.72 |
| 7 loops, pauses of 100 and 200 µs, direct writes, appends during a sync | 1.82 | 13.5 | 0.36 | 1.26 | 0.33 | 0.52 |
| **And gateway loops that poll** (601e346b) | 1.14 | 3.6 | 0.22 | 0.77 | 0.29 | 0.05 |
| The same, yielding between polls | 1.30 | 5.9 | 0.26 | 0.88 | 0.32 | 0.17 |

The four changes of the second row were not measured singly.

The disk's roofline, from three threads that each write 16 KiB and sync, for 1.5 s a row:

| Beside them, 165 MB/s to sparse files | p50, µs | p99, µs |
|---|---|---|
| Nothing | 192 | 385 |
| Through the page cache, a sync every 512 KiB | 310 | 2,590 |
| The same, every 2 MiB | 229 | 841 |
| `O_DIRECT` in requests of 512 KiB, a sync every 2 MiB | 216 | 599 |
| `O_DIRECT` in requests of 128 KiB, a sync every 2 MiB | 214 | 467 |

So a second copy need not delay a commit, and the segments stayed. That keeps each replica's directory complete for the audit and for
recovery, and changes no format. A commit still takes four times the bare sync.

## What was removed

489efcf1 gave every node a write-ahead log. Its parent is the last commit with speculation, events from followers, inline syncs,
preallocation and the entry intervals of crowded hosts. None ran on shared nodes, and none was tried there again. Speculation could hide
only the 0.01 to 0.05 ms of an apply. Without events from followers, an accept between hosts takes four hops in every layout.

## Before pinning

[Thread placement](thread-placement.md) continues from here. On the default limits, in the order run:

| Variant | p50 | p99 | p99.9 | Stolen cores |
|---|---|---|---|---|
| No periodic safepoints (as in all rows) | 1.72 | 15.0 | 38 | 0.37 |
| Loops and log threads pinned with `taskset`, all else on 8 cores | 1.40 | 6.0 | 12 | 0.03 |
| 5 loops a node | 2.42 | 17.5 | 42 | 1.13 |
| Not pinned | 2.10 | 35.8 | 78 | 1.14 |
| Pinned | 1.73 | 14.7 | 23 | 0.31 |

- Stalls of 30 to 80 ms set the tail on this host. In the one run with a log of safepoints there was no collection, and one cleanup
  safepoint of 28 ms. The guess that such safepoints cause the stalls was wrong. Pinning helped both times, and is not built: JDK 17
  has no call for it.
- Followers still apply on the leaders' loops. Applies are 38% of a gateway loop's samples, socket reads and writes 22%, and polling 14%.
- A shard spends 37% of its time on the requirements of accounts, and its commits have a p99 of 7 to 15 ms.
- Where a hop outlasts a sync, or cores are short, loops keep the pauses of 0.2.0. Separate hosts were not measured.
- The simulator still runs single replicas without a write-ahead log, so `SegmentWriter` keeps that case.
