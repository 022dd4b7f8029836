# MicroRaft or a purpose-built log

## Problem

Both logs were built behind `ReplicatedLog`, on the same segment store and sockets. The rule was to keep the library unless
ours is at least 1.3 times better on p99, or alone meets the failure requirements.

## Latency on one machine

`benchmarks/run load --preset tidemark --gateways 2 --engines 1 --rate 100000 --duration 8`, alternately with each log, on a
quiet 32-vCPU AMD EPYC virtual machine with one disk. Each node had warmed up on the log that it then used. Every run passed
the audit without a rejection. Accept latency in ms:

| Run | MicroRaft p50 / p99 / p99.9 | Cores | Purpose-built p50 / p99 / p99.9 | Cores |
|---|---|---|---|---|
| 1 | 2.97 / 21.3 / 34.8 | 7.4 | 2.28 / 8.8 / 14.9 | 5.9 |
| 2 | 2.80 / 8.5 / 11.4 | 7.4 | 2.21 / 8.5 / 12.8 | 6.1 |
| 3 | 2.68 / 8.6 / 12.7 | 7.3 | 1.86 / 7.6 / 13.2 | 5.7 |

The expectation, from a spike, was a factor of two. **The median p99 is the same**, because at that time compilation and
scheduling set the tail of both. Ours has a 21% lower median and uses 20% less CPU. Latency does not decide.

## Failures

The figures are from the simulator; [microraft.md](microraft.md) has the details.

| Requirement | MicroRaft | Purpose-built |
|---|---|---|
| A replica with an empty, old or damaged disk catches up before it votes | No: 26 of 100 seeds failed, 18 by losing a committed entry | Yes |
| Power loss loses nothing that was acknowledged | Yes | Yes |
| Service within 300 ms of a kill and 500 ms of a pause | No: 1,245 ms for both | 1.3 ms and 351 ms |
| Snapshots do not pause orders | No: every replica serializes on its event loop | A follower serializes in the background |
| Memory does not grow with the log | No: entries since the last snapshot stay on the heap | A ring of 4 MiB |
| Catch-up under load | A new leader searches one entry per round trip | Streams 2 MiB ahead |

## Decision

The purpose-built log alone meets the requirements. Commit 3a74770 added the adapter, and commit 946e67c removed it with
its switch.

## Between machines

6 gateways, 2 engines and a shard, each process on its own 2-vCPU virtual machine, at 37,500 new orders/s for 20 s. This was
commit 7b2af45, before warm-up, packet pacing and follower answers. The runs alternated and rejected nothing. The first pair
was audited, and passed. Accept p50 / p99 / p99.9 in ms:

| Run | MicroRaft | Without the first 8 s | Purpose-built | Without the first 8 s |
|---|---|---|---|---|
| 1 | 9.4 / 33 / 64 | 8.5 / 19 / 35 | 7.3 / 28 / 40 | 6.7 / 23 / 30 |
| 2 | 7.9 / 25 / 66 | 7.2 / 17 / 117 | 7.5 / 29 / 38 | 7.1 / 22 / 29 |
| 3 | 8.9 / 34 / 66 | 7.9 / 20 / 69 | 6.6 / 27 / 34 | 5.8 / 22 / 29 |

Ours has the lower p50 and p99.9, but once compiled **MicroRaft had the better p99**. It made 225 entries/s where ours made
970, and these small hosts [could not take the packets](packet-rate.md). Here too latency does not decide.
