# B834: slow commits limit the window (open)

A window is a base of 512 plus what the gateway applies in 50 ms. With a commit time R above 50 ms it settles where `rate * R = 512 + rate * 50 ms`, whatever
the gateway's capacity is. `SlowCommitTest` sends 20,000 orders/s without a window, and delays each wake-up of the gateway's replicas by up to 45 ms for 3 s.

| Version | Rejected of 60,000 |
|---|---|
| Before the windows | 0 |
| With the windows | 45,920 |
| With `max_requests_in_flight` at 262144 | 0 |

The first sign was on real processes on a saturated machine, where the load generator of 0.4.0 had 0 to 82% of its orders rejected, and 12 to 21% before the windows.

Not tried: adding the commit time to the period. That time includes the queue of an overloaded disk, so the window could grow with its own backlog. It needs the time of an idle commit.

`FixTest.leaderKillUnderLoadNeitherLosesNorRepeatsAnOrderOrAReport` once timed out waiting for a report, at a load average near 200. Its data was not kept, so the cause is unknown; this bug would explain it, since a rejected order has no fill.
Repetitions on the loaded machine passed. *Wrong guess: FIX needs eight times the base, since each message is charged eight requests.* In a simulation of 4,000 orders/s with slow commits, today's base rejected none, and the larger one some.
