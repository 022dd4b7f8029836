# The commit pipeline

## Problem

Between machines a commit is mostly a round trip, and packets are scarce. On one machine it is mostly a sync, and syncs are
scarce. One policy must decide in both settings when to close a batch and who receives it.

## Method

All figures are **simulated**: one group on `SimulatedCluster`, driven by a throw-away program with 6,250 commands/s of 100
bytes at Poisson times for 20 s, one seed. Latency runs from submit to apply. Syncs and packets do not slow each other in
this model, so it shows what saving them costs, and not what it gains.

## Network-bound: 1.0 to 1.6 ms one way, syncs of 0.3 to 0.6 ms

| Entries in flight | Standby | p50, ms | p99, ms | Syncs/s | Messages/s |
|---:|---|---:|---:|---:|---:|
| 1 | eager | 4.36 | 6.10 | 1,036 | 1,459 |
| 1 | lazy | 4.58 | 6.48 | 678 | 737 |
| 2 | eager | 3.68 | 4.73 | 1,978 | 2,716 |
| 2 | lazy | 3.90 | 5.16 | 1,333 | 1,509 |
| 4 | eager | 3.32 | 4.05 | 3,865 | 5,231 |
| 4 | lazy | 3.50 | 4.36 | 2,496 | 2,624 |
| 8 | eager | 3.28 | 3.86 | 5,967 | 8,165 |
| **8** | **lazy** | 3.42 | 4.06 | 4,146 | 4,339 |
| 16 | lazy | 3.42 | 4.07 | 4,216 | 4,394 |

Pipelining alone cuts p99 by 37%, for almost 6 times the messages. The lazy standby alone saves 31% of the syncs and 47% of the
messages, for 5% on p99.

## Disk-bound: 0.03 to 0.07 ms one way, syncs of 3 to 7 ms

| Policy | Standby | p50, ms | p99, ms | Syncs/s |
|---|---|---:|---:|---:|
| One entry in flight | eager | 8.12 | 12.34 | 555 |
| One entry in flight | lazy | 8.62 | 12.96 | 372 |
| Up to 8; append whenever the leader's disk is idle | lazy | 9.24 | 14.57 | 421 |
| **Up to 8, but one while a sync exceeds half a commit** | **lazy** | 8.62 | 13.02 | 373 |

We expected the third policy to be no worse than the second. It is 12% worse: the extra entry queues behind the follower's
sync, and takes a sync of its own that later commands must wait for. The last rule removes that loss, and leaves the
network-bound figures unchanged.

## A lazy standby and a slow follower

The standby exists for the moment when another replica stalls, so it gets everything once an entry is overdue: older than the
mean commit latency plus four deviations, and at least 1.5 times the mean. `RaftReplicationTest` slows each disk in turn to
100 ms; the first commit after that takes at most 2 simulated ms.

The first design sent every entry to both followers with a flag that said whether to sync. Delaying the send is simpler, since
a follower then syncs whatever it receives, and it saves the packets too.

## Not settled

One full-size run of each standby mode on real processes gave no usable comparison: the machine had a load average of 190 to
260 on 32 cores, and the load generator itself ran seconds late.
