# Large operations

## Problem

A sweep, kill switch, mass cancel, shortfall, fence or settlement ran inside one log entry. With 900,000 orders, other members
waited 0.3 to 3 s and leaders were replaced. Replicas now share threads, so such an entry also stalls other groups.

## Decision

Separate the effect from the work. A selection takes effect in its entry: the matcher tests each maker and taker against the
open selections, which costs an emptiness check while there are none. A scan of the order pool then ends the orders in steps, and
the receivers acknowledge each step. Only this design was built; the others were rejected by reasoning, not measured.

| Option | Verdict |
|---|---|
| Select by the current kill switches | A release before the scan ends would revive orders. Each order has a sequence number, and each selection a bound |
| Lists per account at the engine | Stores on every order, and a fence or settlement needs all orders anyway. The scan needs slots in the snapshot instead |
| Steps paced by time alone | A slow receiver's queue grows without bound, ahead of other members' reports |
| Steps paced by the channel's acknowledgements | They can be 100 ms late, and are logged only with other input. A probe per step costs two messages |
| Mass cancels in steps at the gateway only | A later order could trade with a cancelled one. It remains the fallback for unresponsive engines and floods |
| Queue cancels behind a sweep | The sweep would be atomic, but a cancel would wait for seconds. Cancels overtake it instead |
| Shortfall by a merge of the accounts' lists | Needs a cursor per account that survives removals. A radix selection needs no order and at most five passes |
| Unlimited repeated cancels and reductions | Memory without bound. A repeated cancel is rejected at once, and a reduction beyond twice the limit cancels its order |

## Figures

`benchmarks/run bulk` runs the production state machines in simulated time. An entry takes its measured CPU time, and a commit an
assumed 1 ms. It omits replication, sockets and garbage collection pauses. Another member's IOC order takes about 2.5 ms when idle,
by that assumption. The runs alternated on a shared 32-core machine at a load average of 40 to 180. All times are in ms.

| Case | Orders | Other member's longest wait, before | After | Longest entry, after | Duration, before | After |
|---|---:|---|---|---|---|---|
| `sweep` | 1,000,000 | 1309.4, 982.6, 1229.6 | 9.8, 7.6, 11.6 | 6.3, 4.0, 8.2 | 1298, 973, 1221 | 2834, 2469, 2698 |
| `kill_switch` | 1,000,000 | 383.6, 750.4, 444.7 | 4.4, 5.9, 5.2 | 2.3, 1.9, 1.9 | 384, 751, 445 | 1209, 1244, 1272 |
| `mass_cancel` | 1,000,000 | 209.8, 244.8, 249.7 | 4.9, 4.5, 4.7 | 1.1, 1.0, 1.0 | 210, 245, 250 | 1313, 1212, 1328 |
| `disconnect` | 1,000,000 | 235.9, 384.2, 378.6 | 5.4, 5.0, 5.5 | 1.1, 0.9, 1.2 | 236, 385, 379 | 1208, 1234, 1225 |
| `shortfall` | 1,000,000 | 340.5, 279.3, 518.4 | 7.8, 7.9, 6.4 | 1.8, 1.8, 2.3 | 341, 280, 519 | 1292, 1247, 1272 |
| `fence` | 900,000 | 206.8, 369.4, 222.8 | 5.5, 3.5, 3.4 | 2.0, 1.1, 0.8 | 9316, 9197, 9191 | 11087, 11178, 11110 |
| `settlement` | 1,000,000 | 369.0, 666.5, 416.0 | 4.8, 4.6, 5.1 | 2.7, 3.0, 3.0 | 374, 673, 423 | 1291, 1300, 1257 |
| `query` | 900,000 | 672.9 | 3.3, 4.6, 4.5 | 1.4, 2.3, 2.4 | 60156 | 990, 1239, 993 |
| `price_levels` | 200,000 | 3056.3, 3510.8, 3423.8 | 4.8, 5.5, 4.8 | 0.8, 1.5, 1.2 | 3057, 3511, 3425 | 279, 279, 277 |
| `repeated_cancels` | 500 | 98.8 | 3.6, 2.9, 4.4 | 0.6, 0.8, 1.1 | 49589 | 203, 204, 204 |

The old `query` was stopped at 60 s. It and `repeated_cancels` ran once on the old code, and the latter's wait counts only from the
engine's return. `fence` includes the 9 s until the fence. The old `price_levels` also rejected about 2,500 orders. The figures precede the
sort of each step's cancels by key. The price of pacing is that an operation takes up to six times as long to finish.

One run on three real processes, with 900,000 orders and an IOC order of another member every 2 ms, at a load average of 40 to 65:

| Case | Duration | p50 | p99 | Maximum | Maximum in the 3 idle seconds before |
|---|---:|---:|---:|---:|---:|
| Mass cancel | 2.5 s | 7.6 | 42.9 | 51.0 | 15.8 |
| Sweep | 6.2 s | 7.6 | 35.6 | 49.1 | 18.7 |
| Kill switch | 3.2 s | 5.6 | 25.0 | 53.5 | 7.8 |

There was no reject, the leaders were the same afterwards, and the audit passed. The maximum misses the target of 20 ms more. The
cause was not isolated; a smaller step on a quiet machine is the first thing to try.

`benchmarks/run cold-entries` varied fourfold between runs at that load, so it did not settle what the lists per account and the
engine's 8 more bytes per order cost. The first pair for each role was slower afterwards: 5.1 to 7.5 against 5.8 to 13.2 µs at a
gateway, and 1.8 to 2.4 against 2.0 to 2.7 µs at an engine.

### For release 0.3.0

The same command, one run on a busy machine, without a reject:

| Case | Other member's longest wait, ms | Longest entry in thread CPU time, ms |
|---|---:|---:|
| `sweep` | **21.4** | 17.9 |
| `kill_switch` | 4.7 | 2.4 |
| `mass_cancel`, `disconnect` | 3.9 | 0.3 |
| `shortfall` | 4.1 | 0.7 |
| `fence` | 14.6 | 12.0 |
| `settlement` | 3.6 | 1.6 |
| `query` | 3.3 | 0.6 |

Three more sweeps had waits of 23.9, 4.4 and 35.9 ms, and three more fences at most 5.8 ms. A sweep's longest entries are those that allocate 4 to 5 MB,
nearly all at the shard. On this virtual machine the first touch of that memory takes up to 20 ms. With `-XX:+AlwaysPreTouch`, the waits were 9.5, 4.4 and 4.0 ms.
A shared node touches its young generation at its start. Real processes were not measured again.

## Mistakes

- The first `price_levels` case cancelled the best level first, which was always cheap, and showed only 87 ms.
- Cancelling in slot order changed the order of a small fence's reports. Each step now sorts its batch.

## Not in steps

Cancelling one account's closes of a hedge, rejecting parked requests, and the growth of the order tables.
