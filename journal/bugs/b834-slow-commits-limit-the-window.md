# B834: slow commits limit the window

A window was a base of 512 plus what the gateway applies in 50 ms. With a commit time R above 50 ms it settled where `rate * R = 512 + rate * 50 ms`, whatever
the gateway's capacity is. `SlowCommitTest` sends 20,000 orders/s without a window, and delays each wake-up of the gateway's replicas by up to 45 ms for 3 s.

| Version | Rejected of 60,000 |
|---|---|
| Before the windows | 0 |
| With the windows | 45,920 |
| With `max_requests_in_flight` at 262144 | 0 |

The first sign was on real processes on a saturated machine, where the load generator of 0.4.0 had 0 to 82% of its orders rejected, and 12 to 21% before the windows.

At full size the host's disk had periods of 3 to 25 s with syncs of 30 to 50 ms, in which 150,000 orders were rejected.

## Two causes

1. **The window ignored the commit time.** It is now what the gateway applies in 20 ms and four commits (`WindowEstimator`).
2. **A leader applied 8 KiB in each iteration of its loop,** which is 15,000 orders/s if an iteration waits 22 ms. The large window of the table only hid that backlog in the log.
   A leader now applies half of its backlog, from 8 to 32 KiB.

A long commit and a full queue look the same to one connection, so the window needs a bound, which is also the wait of a cancel in an overload.

| Bound | `SlowCommitTest`, before the second cause was fixed | Longest cancel in `OverloadTest`, ms (limit 250) |
|---|---|---|
| 150 ms | Fails | 273 |
| 100 ms, lifted while the rate is below 3/4 of its usual value | 21,344 rejected; 0 with the second fix | 256 |
| 80 ms, lifted likewise | 0 with the second fix | Under 250, but over it in 7 of 22 further runs with an overloaded disk |
| 50 ms, lifted likewise | | Over 250 in 6 of 24 such runs, also without the lifting |
| **40 ms, lifted likewise** | 0 | Over 250 in none of 40 |

The earlier window held about 44 ms, because its average was up to a quarter too low.

More load cannot lower the rate, so an overload never lifts the bound. A disk that loses bandwidth does, and cancels then wait up to 0.6 s for a few seconds.
With commits of 200 ms a catch-up looks like such a loss, and the rate oscillates below the demand; 150 ms holds for any duration.

## B962: a lack of CPU time lifted the bound

The first fix (b133e22b) sized the window by a request's whole latency, which includes the wait for its apply. When a restarted node slowed the survivors' gateway loops at full size, the rate fell, the bound was lifted,
and those loops kept a queue of 0.5 s: the gateways' `commit` stage had a p99 of 500 ms, with syncs of 3 ms. The engines' confirmations waited in that queue, so margin was not released, and 600,000 parked orders were cancelled.
The window now follows the log's own commit time, which a backlog of applies hardly changes. `WindowEstimatorTest.lackOfCpuTimeLiftsNoBound` shows it.

Not built: the least recent latency as the commit time, as in BBR. On a shared disk it includes the other gateways' queues, so all windows would grow together.

## The window is also the burst after a stall

False rejects (`cancel_requested`) in the model of `benchmarks/run policies` at full size, on seeds 201 and 202, with a fixed period:

| Window beyond the base | All groups stall for 90 ms | For 250 ms | A third fail over in 150 ms | In 300 ms |
|---|---|---|---|---|
| 150 ms | 1,301 | 11,001 | 412 | 1,253 |
| 50 ms, as before | 16, 17 | 474, 31 | 2, 84 | 447 |
| 25 ms, about today's | 7 (202 only) | 7 | 19 | |
| 10 ms | 2, 2 | 7, 8 | 3, 14 | 447 |
| 10 ms, without `CatchUpPacer` | 4 (202 only) | 1,099 | 15 | |

So a larger window, the obvious fix, would have multiplied the false rejects, and the pacer must stay. The last column does not depend on a small window: its cause is the engines, whose cancels release nothing meanwhile.
A cancel that keeps its position in the client's backlog lowered 474 to 42 and changed nothing else; it was not kept, because the order would rest after its cancel.

`FixTest.leaderKillUnderLoadNeitherLosesNorRepeatsAnOrderOrAReport` once timed out waiting for a report, at a load average near 200. Its data was not kept, so the cause is unknown; this bug would explain it, since a rejected order has no fill.
Repetitions on the loaded machine passed. *Wrong guess: FIX needs eight times the base, since each message is charged eight requests.* In a simulation of 4,000 orders/s with slow commits, today's base rejected none, and the larger one some.
