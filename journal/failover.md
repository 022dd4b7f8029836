# The loss of a shared node

With one of three nodes killed at 300,000 orders/s, release 0.2.0 had 6,180 false rejects. Commit e9dcfb6d with a wider request window had 102
rejects, or 1.6 in 100,000, and none was `overloaded`. That second's p99 was 206 ms (0.2.0: 140 ms), and the maximum 231 ms. This is one unaudited run of
21 s on seed 6, with 4 of 32 cores stolen. It misses both targets: 1 in 100,000, and 100 ms.

## False rejects come from the backlog

The new leader logged the whole backlog at once. Its orders froze margin before any of its cancels had released some, so they missed the slice,
and the cancels right behind them rejected them. In simulated time, on 1.5 s of the full-size tape with commits of 2 ms, seeds 3, 4 and 5:

| Outage, ms | Requests in flight | False rejects |
|---|---|---|
| 30 and 60 | Unlimited | 0, 0, 0 |
| 100 | Unlimited | 842, 220, 0 |
| 150 | Unlimited | 3,511, 1,974, 657 |
| 130 | 1,024, doubled every 50 ms | 235, 86, 0 |
| 130 | 256, doubled every 50 ms | 0, 0, 0; after 180 ms 0, 17, 1 |
| 130 | 128, plus 1/8 of the applied requests | 0, 2, 0 |
| 130 | **256, plus 1/16 of them** (`SlowStart`, 81dc1836) | 0, 0, 0 |

A window that grows with the applied requests suits any commit time. Its price: for 1 s after a failover, a backlog of 10,000 requests takes
about 20 commits, cancels included. A handover starts no such period. Larger slices and cancels that wait for their parked orders were not tried.

On seeds that no tuning used, from `benchmarks/run policies --preset tidemark --duration 2 --failover-ms 130 --commit-us 2000,4000`:

| False rejects in 100,000, seeds 201 to 203 | Commits of 2 ms | Commits of 4 ms |
|---|---|---|
| An initial window of 32,768 | 308, 6.0, 289 | 357, 12, 422 |
| Slow start | 0.17, 0.17, 0.50 | 0.67, 0.33, 0.83 |
| Its worst market maker | 0, 1.7, 3.3 | 5.6, 4.2, 5.0 |

## `overloaded` after a failover

The slow start made `OverloadTest` fail. Its scenario already failed on 4 of 48 other runs: earlier stalls had extended the election timeout, and the
backlog outlasted the fixed 2 s in which a new leader sheds nothing. That period now grows by four times the outage, and the 24 runs of the two affected
bottlenecks pass. The first guess, delayed acknowledgements, was wrong. A leader that survives on the same loop has no such period.

## Where the time goes

Small clusters on six cores of a busy machine, so only the causes are results. The gains were not timed singly.

| Cause | Evidence | Change |
|---|---|---|
| Linux frees a killed process's memory before it closes its sockets | 140 ms a GB of 4 KiB pages on this virtual machine, and 7 ms a GB of huge pages. A full-size node has 0.6 and 7 GB. The followers' timeout nearly always came first | None |
| The first lost connection discarded compiled code | Flight Recorder showed socket reads, `TcpNetwork.flush`, `EarlyRemovals` and `BatchIntake` | The warm-up crashes each scratch node (8fc997cd). Only the socket read remained; its exception's class is now loaded in advance, which was not recorded again |
| Term syncs queued on the node's one sync lock | By reading | They bypass it |
| A new leader applied its backlog 2 KiB an iteration | Up to 400 ms from the election until it served | 64 KiB |
| The primary follower wins, and one neighbour is the primary of most groups | 17 of 23 leaders; on separate hosts 8 of 8 | A handover to the preferred survivor after 0.4 s instead of 10 s (d647bea3) |

A killed shared node therefore costs as much as a paused one. What could change that:

| Option | Verdict |
|---|---|
| `glibc.malloc.hugetlb=1` with one arena | Small pages fell from 0.6 to 0.33 GB, probably mostly the collector's tables. The timeout still came first |
| A small process that holds a connection and dies with the node | Not built: it needs its own handshake, and does nothing for a lost host |
| `election_timeout_ms = 60` | Not measured. Young collections take up to 46 ms |
| The preferred survivor is always the primary | Not built: commits would no longer follow the faster follower |

## One small run of each fault

`benchmarks/run failover --preset tidemark --gateways 6 --engines 3 --accounts 4000 --rate 5000 --repeats 1` at 42d861bc, on three nodes at a load
average of 30. The audit passed, and 10 orders were rejected. Times are in ms.

| Leader of | Kill | Pause | Handover |
|---|---|---|---|
| Gateway: slowest accept | 155 | skipped | 58 |
| Engine: slowest cancel | skipped | 299 | 36 |
| Shard: deposit usable | 159 | 174 | 64 |

- A starved node's leaders left within 1 s of each other and all returned. The p99 stayed at 30 ms meanwhile, against 10 ms when healthy.
- In the logs, most handovers took 7 to 22 ms until the successor served, and up to 60 ms to a restarted process, which is cold.
- The command failed because it skipped two trials. The first restarted node needed 8 s to listen and 9 s to replay, and the schedule allows 10 s.

## A leader too slow to hand over

On 12 hosts at 42d861bc, a host with 32 busy loops on its 8 cores kept leaders for 8 s, and 353,000 orders were rejected. Each handover expired before
the pipeline drained, and late heartbeats prevented an election. Such a leader now resigns when its handover expires, if both followers were healthy,
and does not campaign for 350 ms. In simulation, with waits of up to 600 ms for a CPU, it left after 1.3 s instead of 3.2 s. The target is 1 s.

Seed 910082 of `RaftSimulationTest` then took 1,038 ms to replace a paused leader, against a limit of 1,000. Its timeout of 350 ms still had an extension
of 650 ms from earlier faults. The extension's cap of 1.3 s had been derived for the default timeout only, so the cap of 1.4 s in all now covers longer ones too.

## A stock FIX engine

`FixRecoveryTest` through HAProxy, from the pause until both engines had their cancel confirmed, at a load average of about 20. The orders stayed.

| Cluster | s |
|---|---|
| Three nodes, 12 s after the logon | 3.1, 3.1. Two more runs took under 0.2 s and were discarded: they cannot have included a reconnect |
| A process for each replica, just started | 3.9, 4.1, 3.4 |
| The same without the early handover | 4.9, 5.1, 5.0; not explained |
