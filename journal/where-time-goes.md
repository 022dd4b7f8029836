# Where the time goes

The main job is `benchmarks/run load --preset tidemark --seed 302 --duration 60`: 300,000 new orders/s, audited. Releases 0.4.0 (a3958151) and 0.5.0 (17cf54b4) ran
alternately, three times each; [another entry](measurements-17cf54b4.md) lists all six runs, and [the last section](#after-flow-control-and-the-leaders-loops) has later ones. **It is one machine** of 32 virtual cores, so threads take the place of machines.
The table has the best run of each release, and the worst of 0.5.0. Times are in ms.

| | Limit | 0.4.0, best | 0.5.0, best | 0.5.0, worst |
|---|---|---|---|---|
| Accept: p50 | 0.63 | 3.35 | 3.06 | 3.53 |
| p99 | 1.00 | 36.1 | 13.6 | 99.6 |
| p99.9 | 1.36 | 83 | 51 | 502 |
| Stolen cores | | 0.02 | 0.08 | 0.21 |
| **Stages: mean / p99** | | | | |
| Load generator's delay, p99 only | | 1.76 | 1.34 | 2.06 |
| Gateway: queue | | 0.31 / 3 | 0.28 / 1.5 | 0.33 / 2 |
| commit | | 2.16 / 10 | 1.96 / 5 | 2.46 / 7 |
| apply | | 0.03 / 0.3 | 0.03 / 0.3 | 0.04 / 0.3 |
| Shard, after a slice miss: queue | | 1.49 / 15 | 1.17 / 15 | 0.36 / 5 |
| commit | | 5.21 / 50 | 2.00 / 10 | 2.44 / 15 |
| apply | | 0.54 / 7 | 0.13 / 1.5 | 0.17 / 2 |
| Engine, after the accept: queue | | 1.47 / 7 | 0.64 / 2 | 0.92 / 3 |
| commit | | 1.71 / 7 | 1.42 / 5 | 1.60 / 7 |
| apply | | 0.02 / 0.2 | 0.02 / 0.1 | 0.02 / 0.1 |
| One sync, within each commit | | 0.49 / 3 | 0.46 / 1.5 | 0.52 / 3 |
| **Busy share: median / busiest thread** | | | | |
| 9 gateway loops, polling included | | 93% / 93% | 93% / 93% | 93% / 93% |
| 6 engine loops | | 62% / 65% | 65% / 67% | 64% / 66% |
| 3 shard loops | | 39% / 55% | 36% / 49% | 37% / 45% |
| 9 threads for followers' applies | | 70% / 76% | 62% / 73% | 65% / 81% |
| 3 write-ahead logs | | 18% / 18% | 19% / 19% | 17% / 18% |
| **Cores, and their share of 32** | | | | |
| Computing and polling: nodes in user mode | | 16.9, 53% | 16.2, 51% | 16.7, 52% |
| Sending: loops in the kernel | | 3.1, 10% | 3.3, 10% | 3.1, 10% |
| Disk: log and commit threads in the kernel | | 0.6, 2% | 0.6, 2% | 0.5, 2% |
| Load generator | | 3.8, 12% | 4.0, 13% | 3.9, 12% |
| The rest: idle, stolen or in unlisted threads | | 7.6, 24% | 7.9, 25% | 7.8, 24% |
| Nodes' threads waiting in a run queue, as cores | | 4.0 | 4.4 | 4.1 |
| Disk: MB/s, flushes/s, busy | | 449, 5,780, 91% | 454, 6,247, 92% | 434, 5,479, 92% |

**The limit** is one sync on two of three replicas and the hops around it, measured with the bare replicated log (`benchmarks/run floor`) on another machine of the same kind.
It takes only the new orders and checks nothing. The best run of 0.5.0 is 4.9 times the limit at the p50 and 14 times at the p99. Aeron Cluster had 1.27, 1.98 and 9.66 in one run of 30 s, and
1.34, 2.43 and 13.5 in another. In CPU time, the state machines alone need 7.1 µs an order on each of three replicas (0.4.0: 9.8), or 6.4 cores. The nodes used 21.9.

A stage is measured for each log entry, not for each request, and its p99 is the upper bound of a histogram bucket. The thread times come from `benchmarks/thread-times` and cover 50 s. They omit
kinds of threads under 0.05 cores, and sum to about 1.8 cores less than the nodes' own total for the tape; that difference was not traced.

## Why the slowest were slowest

- **The typical request waits.** Of a gateway's 2.27 ms in the best run, 1% is the apply and 20% one sync. The other 79% are the queue, the replication and waiting for loops and earlier syncs.
- **More work.** 1.8% of the orders miss their slice and need further commits, so they can fill the slowest 1%. The shard's commit fell from a mean of 5.2 to 8.0 in the runs of 0.4.0 to 2.0 to 3.7, and its apply from 0.54 to 1.10 to 0.13 to 0.20.
- **A few bad seconds.** The worst run has nearly the stage times of the best, but a second with a p99 of 696, and 79,291 rejects against 42. That fits [a stall that becomes an overload](commit-path.md#problem), which the short entries would then not have removed. This run was not traced.
- **A slower host.** With 3.0 cores stolen, the third run of 0.5.0 had a sync of 0.94 and a p50 of 6.0.
- No kind of loop has a straggler, except that the busiest shard loop has about a third more work than the median.

## What each replacement gained

One audited run of 20 s each, on different machines and before later fixes, so only large differences mean anything. The first row is a run of 60 s.

| Rules replaced | p50 | p99 | False rejects in 100,000 | Engine loops, cores | Followers' applies, cores | Shard apply, mean / p99 | Stolen cores |
|---|---|---|---|---|---|---|---|
| None (0.4.0) | 3.96 | 101.8 | 74.3 | 3.6 | 6.6 | 0.62 / 10 | 0.10 |
| Marks (3f3a6d7c) | 7.47 | 26.4 | 3.10 | 3.0 | 6.1 | 0.55 / 7 | 2.67 |
| Closes (6becb12d) | 3.57 | 16.3 | 20.9 | 3.6 | 6.5 | 0.18 / 2 | 0.18 |
| Both (f2d27b6f) | 3.57 | 18.4 | 0.55 | | | 0.15 / 2 | 0.17 |

The closes shortened the shard's apply. The marks' lower figure for the engine loops is no gain: with both rules those loops take 3.7 cores on a quiet host, and 3.0 with 3 cores stolen.
The old rules took a sixth of the CPU time, but the total fell only from 74.7 to 76.0 µs an order to 73.3 and 73.7 on a quiet host. That total includes polling.
With seed 303, 0.4.0 had a p50 of 4.14, a p99 of 84.7 and 17.7 false rejects, with 0.18 cores stolen.

## The chain of spreads

The [run of 0.4.0](measurements-0.3.0-0.4.0.md) replaced `spreads.csv` and kept the equities of the default rows. Now the generator derives them from the peak use under the chain. For that, a copy of
`ProductCatalog` precedes the jar on the class path, with this in place of the call of `addSpreads`:

```java
for (int p = 1; p < options.productCount(); p++) builder.addSpread(getName(p - 1), 1, getName(p), (p + 2) * 7 % 20 + 1, "0.5");
```

`generate --preset tidemark --seed 302 --duration 20 --output chain` is then followed by `benchmarks/run load --exchange chain`. The tape is shorter than the earlier one, so the two results are not comparable.

## What stands in the way

1. **Overload feeds itself.** One run in three had 612 false rejects in 100,000. `market-maker-drain` at 90% had 26,510 (f599af15), against 17,873 for 0.4.0 and 0.21 for 0.3.0 with another seed. Its cause is not traced.
2. **The commit takes four times its sync**, 1.96 against 0.46. That alone is twice the limit's p99. The loops of all 204 replicas share 18 threads, and one disk that is 92% busy.
3. **Slice misses exceed 1%**, so the p99 is at best that of several commits.
4. **Followers' applies take 5.8 cores**, and threads wait for a core although some are idle.

## Not measured

Separate machines, more than 60 s, and rates above 300,000 orders/s. No single request was traced through its stages, so the slowest 1% are not split by cause. Polling is not separated from computing,
nor a commit's waiting by what it waits for. The 90th percentile of threads is omitted, because no kind in the table has more than nine.

## After flow control and the leaders' loops

The first three columns are runs of 60 s from [the measurements of 48039e76](measurements-48039e76.md), the last two of 20 s on another machine. Stages are mean / p99 in ms. Threads are cores used / cores waited for in a run queue.

| | a3958151, seed 413 | 48039e76, seed 413 | 48039e76, seed 412 | b226cc04 | b226cc04, `--cores 27` |
|---|---|---|---|---|---|
| Stolen cores | 0.02 | 0.07 | 5.54 | 1.68 | 3.84 |
| Accept: p50, p99 | 3.09, 18.0 | 2.15, 52.4 | 10.78, 269 | 4.30, 86.1 | 5.62, 32.1 |
| Rejects | 112 | 16,937 | 411,405 | 18,109 | 28 |
| Elections | 6 | 2 | 0 | 1 | 3 |
| Gateway: queue | 0.28 / 2 | 0.11 / 1.5 | 0.32 / 5 | 0.26 / 5 | 0.33 / 5 |
| commit | 1.98 / 7 | 1.47 / 10 | 4.21 / 50 | 2.84 / 20 | 3.46 / 15 |
| Shard: commit | 4.04 / 30 | 2.84 / 20 | 6.89 / 50 | 4.98 / 30 | 4.88 / 30 |
| apply | 0.40 / 7 | 0.17 / 3 | 0.46 / 10 | 0.25 / 5 | 0.26 / 5 |
| Engine: commit | 1.64 / 7 | 1.38 / 10 | 3.71 / 50 | 2.59 / 20 | 2.08 / 15 |
| One sync | 0.47 / 2 | 0.53 / 3 | 1.07 / 10 | 0.92 / 7 | 0.84 / 5 |
| Threads `loop-gateway` | 8.2 / 0.0 | 14.1 / 0.0 | 11.5 / 0.2 | 14.5 / 0.1 | 8.6 / 0.0 |
| `loop-engine` | 3.6 / 0.1 | 2.9 / 0.0 | 2.3 / 0.0 | 3.0 / 0.0 | 5.7 / 0.0 |
| `loop-ledger` | 1.4 / 0.8 | 0.8 / 1.4 | 0.7 / 1.2 | 0.8 / 1.3 | 0.9 / 0.9 |
| Followers' applies | 5.7 / 2.5 | 5.7 / 2.8 | 5.4 / 2.7 | 5.5 / 3.3 | 6.3 / 1.9 |
| Write-ahead logs | 0.6 / 0.1 | 0.4 / 0.8 | 0.3 / 1.0 | 0.3 / 1.1 | 0.3 / 1.2 |
| Load generator | 3.9 / 1.8 | 4.4 / 1.4 | 3.1 / 2.0 | 3.7 / 1.8 | 3.2 / 0.9 |
| Nodes' cores | 22.0 | 25.7 | 22.3 | 25.0 | 22.6 |

On the quiet host the mean of every commit fell, and the median with it, but the p99 rose. The pinned loops grew from 15 to 18, so the shards' loops and the followers' applies share fewer cores, and wait longer for them.
That may explain the p99: with `--cores 27`, which keeps 15 loops, it was lower although more time was stolen. Each comparison is one pair of runs, and no slow second was traced, so this is a hypothesis.
At 30,000 orders/s the nodes still use 20.8 cores, so most of their CPU time does not depend on the load.
