# Flow control

This replaces the design of [overload.md](overload.md). There, 27 time constants guessed whether a delay was a stall or an overload. At 300,000 orders/s a stall of 90 ms
could become seconds of `overloaded`, and each rejected order still took its replaces and its cancel through the log. It also covers B62, B292, B374, B443 and B572.

## Decision

- **Windows instead of delays.** `DrainRate` is what a queue drains in 50 ms. A connection's window and a channel's limit are a base plus that. The bases are equal for all members, so
  those that fill their windows converge to equal rates, as in FAST TCP.
- **The excess waits where a cancel can pass it:** in the client, before it has a request id. For other clients the gateway reads ahead, so it knows each request's wait instead of inferring it.
- **One rule refuses,** `WaitLimit`, on both sides. A stall delays no request by more than its own length, so a wait of 0.4 s beyond the longest stall proves an overload.
- A client refuses before an id exists, and a gateway inside the log. So deduplication and the order of events are unchanged.

Two times remain, 50 ms and 0.4 s, and a cap of 2 s on the failover that counts as a stall. About a dozen ratios remain too. The code did not shrink: the change added 1,894 lines outside tests and deleted 1,110, the simulator and the load generator included.

## Figures in simulated time

`OverloadTest`'s exchange of 5,000 orders/s, for 4 s, the longer of two seeds. Times are in ms. The column "before" is from [overload.md](overload.md). The others precede the last changes of `CongestionMonitor`, after which the limits of the test still hold.

| Bottleneck | Load | Longest cancel: before | Without a window | With a window | Accepted/s: before | Without | With |
|---|---|---|---|---|---|---|---|
| Gateway | 5 | 732 | 516 | 128 | 2,747 | 2,790 | 5,043 |
| Engine | 5 | 396 | 578 | 181 | 5,199 | 4,937 | 5,112 |
| Shard | 5 | 284 | 402 | 2 | 5,178 | 5,062 | 5,493 |
| Disk | 5 | 702 | 735 | 225 | 1,183 | 992 | 5,237 |

So a client without a window now waits longer when an engine or a shard is the bottleneck, because the first refusal comes after 0.4 s instead of 0.3 s.

## Each rule, and what happened without it

| Rule | Without it |
|---|---|
| The average decays by the clock, not by acknowledgements | Large steps counted as a high rate, which made the steps larger: cancels of 1,644 ms |
| An engine tells the gateways of a congested shard | The signal came through the busy shard, 25 to 100 ms late, and a whole backlog passed meanwhile: withdrawals of 1,465 ms. Pacing after each signal left 1,308 ms, and was removed |
| That signal expires after 100 ms | An engine that stalled just after sending it closed the shard for 0.4 s |
| Only a receiver that has kept up gets room for a stall | A slow one got new room with each silence: withdrawals of 1,282 ms |
| In an overload no order waits for a closed group | The waiting orders reached the engine at once when it opened: withdrawals of 1,116 ms |
| A closed group and a full window have separate overloads | The orders for healthy engines behind a closed one were refused too |
| While rejections lag, nothing is admitted | Cancels of 1,705 ms at five times the disk's capacity |
| A failover counts as a stall at the next leader | 779 to 1,651 rejections of a client without a window, after failovers of about 0.8 s |
| A channel's limit is 75 ms | With 100 ms, cancels of 296 ms |

## A backlog exhausts the slices

Without `overloaded`, a stall still caused false rejects. A cancel releases margin only after a round trip to the engine, so a fast backlog freezes several times the usual amount. Its orders are parked, and the
cancels behind them reject them. These are false rejects in the model of `benchmarks/run policies` at full size, after a stall of all groups for 250 ms, on seeds 201 and 202:

| Client | Window | False rejects |
|---|---|---|
| Sends as the window permits | 512 + 50 ms | 9,164, 10,677 |
| The same, and a cancel keeps its position in the backlog | 512 + 50 ms | 11,052, 11,074 |
| Sends as the window permits | 256 + 20 ms | 6,468, 5,034 |
| **Sends at twice the rate of submission** (`CatchUpPacer`) | 512 + 50 ms | 125, 43 |
| The same | 256 + 30 ms | 13, 17 |

The last two rows paced a whole connection; the client paces each member. So a backlog does not drain at the full speed of an idle gateway, on purpose. The model has no CPU limit. With one of 1.5 times the load and no pacing
it had about 21,000, because the engines' confirmations then wait behind the window.

*Wrong guess:* the first pacer let one request pass in each poll, so pacing seemed to gain nothing.

**Not solved:** while a third of the engines fail over for 300 ms, their cancels release nothing, and the surviving gateways run out of the market maker's funds. That gave 5,200 and 7,800 false rejects of 600,000 orders in the model before the pacer, and 2,400 with the
earlier design on the first of those seeds. Closing a silent engine would avoid it, but would hold every heavy member's orders for all engines through each failover.

## On real processes

Full size on 32 virtual cores, seed 302, unaudited, 8 to 16 s. The earlier design did not run alternately; [commit-path.md](commit-path.md) has its figures for stalls of 90 ms: up to 182,000 rejects each. Times are in ms.

| Run | Stolen cores | p99 | Refused as `overloaded` | `cancel_requested` |
|---|---|---|---|---|
| All nodes stopped for 90 ms, 4 times in two runs | 2.0, 4.5 | 105 to 129 in that second, 12 to 99 in the next | 0 | 16 to 279 each |
| The same for 250 ms | 2.0, 4.5 | 276 to 313, then 9 to 32 | 0 | 28 to 693 each |
| Both, with a window of 256 + 33 ms | 3.7 | 122 to 311, and 465 in the first second | 0 | 12 to 37 each, and 3,531 in the first second |
| A node killed | 0.01 | 122, then 11 | 0 | 3 |
| The same, with a window of 256 + 25 ms | 0.10 | 338, and 449 in the first second | about 7,100 in the first second | 2 |
| 1.5 times the rate | 2.5 | 189 | about 15,000 in the first 2 s | 4,700 |
| 5 times the rate | 0.03 | **2,253**, of which the load generator 2,191 | About 2.9 of 7.5 million; 630,000 orders/s were accepted | |
| `market-maker-drain --utilization 90` | 5.3 | **639** | **374,000** of 2.4 million | 38 |

The drain is not fixed. Its hot gateway's loop is saturated, which no admission rule changes. The cancel latency at five times the rate is not measured, because the load generator was too late. Nor is a loss of half of the CPU.

**The first second.** The two runs with a killed node and four without faults preceded two changes, and their first seconds had a p99 of 127 to 449 on a quiet host. While the code is cold, a commit takes nearly a period, so a window of 512 grows slowly, and a cold shard exceeded
a channel's floor of 4 KiB. Both causes are inferred, not traced. A new session now starts with 8,192 more, and the floor is 64 KiB. The two runs since had 27 and 266, with 2.0 and 4.5 cores stolen, so the gain is not established.
After a failover that initial window gave 547 false rejects in `AllocationPolicyTest`, so such a session does not get it. A smaller window lowers the rejects after a stall, but collapses on a cold cluster.

## Not built

- **Refusal outside the log for a client without a window.** It would need ranges of results in the snapshot, and helps only a flood of new orders: their replaces and cancels must still be logged, and so must every FIX message. So B62 stays open for those clients.
- **A window for each member of a shared connection.** The client takes turns among them instead.
- **Refusing the waiting orders at a mass cancel.** Programs of 0.4.0 expect their events.
