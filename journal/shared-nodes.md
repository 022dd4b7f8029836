# Many replicas in one process

## Problem

With one process a replica, most of the latency was a cost of each group: its own syncs, packets, wake-ups and cold code. The same
load on the same hosts had a p99 of 57 ms in 68 groups and 9.1 ms in 9.

All one-machine figures are from 32-vCPU AMD EPYC virtual machines at 300,000 new orders/s, as p50 / p99 in ms, one run each. Other
tenants moved them by a factor of 10 within minutes, so runs in which the vCPUs waited long for the host are marked *disturbed*.

## A node or a daemon

The prototype on the floor benchmark is in commit 9abbb71 ([its removal](removed-benchmarks.md)). It wrote 160 bytes an order.

| Variant | p50 / p99 |
|---|---|
| One group with its own log | 0.68 / 1.12 |
| Three processes with six loops and one shared log each | 1.70 / 2.93 |
| The same with `O_DIRECT` | 1.82 / 3.22 |
| ... and a second copy in 256 KiB pieces | 2.30 / 4.27 |
| ... and 64 bytes an order (disturbed) | 2.02 / 3.63 |
| 204 processes and three daemons (very disturbed) | 21 / 54 |

The daemon's run is no fair figure. It lost on CPU time, which the disturbance does not explain: that run and a node's together used
446 CPU seconds, against 141 to 166 for two of a node's. It also cannot share compiled code.

The disk alone: a write and its sync take 0.13 ms for 8 KiB and 0.29 ms for 256 KiB. With three writers they take 0.30 and 0.60 ms,
so the device serves one sync at a time. A commit then needs about 1.5 of those, and the roofline of three logs on one disk is
a p99 of about 1.5 to 2 ms.

## What the shared log holds

| Option | For | Against |
|---|---|---|
| The only store, with an index for each group | Each byte is written once | Recovery, retention, catch-up, the audit and existing data all change, and an idle replica's tail must be copied forward. Not built |
| **A circular log in front of each replica's segments** | All of those stay as they are, and a full log only makes a replica sync its own file | Each byte is written twice: 0.5 ms at the median in the prototype |

A frame names a range of a segment file, and such a range is written once. So recovery copies all intact frames in any order, and there
is no checkpoint record. Packing the entries halved their bytes, which pays for the second copy.

## Connections

A loop connects directly to the loops with the other replicas of its groups, so that a commit crosses no queue between threads. One
connection for each pair of processes would have added two wake-ups to it. Channel packets share those connections. To a process without
a common group they first went from each loop separately: about 20,000 packets/s from each of 12 hosts, and a cancel p50 of 43 ms. One
paced connection for each pair gave 33 ms, together with forwarded cancels and packed entries; it was not measured alone.

On 12 hosts, three entries in flight without events from followers gave a steady p99 of about 30 ms, against 36 with eight and with those
events. The two changes were measured together. One gateway loop a host was saturated.

## The JVM

| Variant, on the default workload | p50 / p99 | p99 after the second second | Cores |
|---|---|---|---|
| Shenandoah | 6.1 / 130 | 22 to 44 | 21.6 |
| Shenandoah, loops paced at 400 and 800 µs | 8.9 / 174 | 24 to 36 | 19.4 |
| Parallel collector | 6.2 / 51 | 20 to 28 | 20.1 |
| **Parallel collector, 400 and 800 µs** | 5.1 / 42 | 16 to 18 | 17.7 |
| Parallel collector, 800 and 1,200 µs | 6.1 / 33 | 20 to 27 | 15.2 |

These runs lasted 6 to 10 s, so the collector's pauses in a long run are not measured.

## Beside 0.1.0 and Aeron Cluster

Three alternating rounds on one undisturbed machine, on a tape of 10 s that 0.1.0 generated (seed 78), whose limits are roomy.
The commands were `benchmarks/run load --exchange DIR [--nodes 3]` and `benchmarks/run peer --exchange DIR --warm-up 3`. Only the third
round of the first two rows was audited, and both of those runs counted.

| System | p50 | p99 | p99.9 | Worst second | Cancel p99 | Rejects | Elections | Cores | Start, s |
|---|---|---|---|---|---|---|---|---|---|
| 4d09a33, 204 processes | 8.5 to 8.9 | 16.9, 16.0, 16.3 | 37 to 40 | 37 to 40 | 43 to 45 | 0 | 0 | 14.4 to 15.2 | 54 to 59 |
| 9ba2970, 204 processes | 8.6 to 8.8 | 16.9, 18.5, 16.8 | 30 to 33 | 29 to 32 | 44 to 47 | 60, 126, 4 | 0, 2, 2 | 18.4 to 18.8 | 62 to 65 |
| 9ba2970, `--nodes 3` | 3.5 | 9.1, 9.0, 9.2 | 12.3 to 12.7 | 10.1 to 10.7 | 16.4 to 16.6 | 0 | 0 | 14.2 to 14.5 | 20 to 21 |
| Aeron Cluster | 1.2 | 3.6, 2.8, 5.9 | 13.5 to 17.8 | 13.5 to 17.9 | | 0 | | | |

So one process a replica now takes a quarter more CPU time than in 0.1.0, and rejects a few orders. The cause is not isolated.

The figure of 42 ms above is from the runs that chose the settings. Three new seeds of the default workload, with
`benchmarks/run load --preset tidemark --nodes 3 --duration 10` at 9ba2970, all met a disturbed machine, and all failed:

| Seed | The vCPUs waited, s (1 to 3 in the table above) | p50 / p99 | False rejects in 3,000,000 |
|---|---|---|---|
| 81 | 1,114 | not finished in 150 s | |
| 82 | 492 | 55 / 360 | 407,764 |
| 83 | 155 | 7.1 / 194 | 120,847 |

## Wrong guesses

- *A concurrent collector is needed, because a pause stops 68 replicas.* Its barriers cost more. It also moved on to pages that had never been
  touched: on 12 hosts, page faults took a tenth of the gateway loops' time, and a soft heap limit lowered the p99 from 70-100 to 46 ms.
- *The compilers are busy at the open because code is discarded.* The log showed almost no deoptimization. The warm-up's budget of 20 CPU
  seconds was too small, and later an election in its scratch cluster ended it. It now runs until the compilers are idle.
- *Writes are amplified by large folios.* They are not: the default workload logs that much.
- *Syncs are the limit.* With shared syncs the limit is CPU time. The default workload has 3.15 requests an order, each replica spends
  5 to 11 µs on an order, mostly in cache misses, and a third of the time is the kernel's.

## Not tried

One client connection a node; `O_DIRECT` for the real log; a standby that bypasses the shared log; applying followers' entries on other threads.
