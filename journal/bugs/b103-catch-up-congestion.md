# B103: a second stall at the end of a catch-up counted as congestion

**Found by** `OverloadTest.openingBurstStallsAndFailoversAtNormalPeakRejectNothing`, when the fix of B9 changed the simulator's random sequence.

**Symptom.** About 200 orders were rejected as `overloaded`, 1.5 s after a shard's failover at 70% of its capacity. Release 0.3.0 does the same with 3 of the seeds 1 to 30.

**Cause.** After a stall, a channel may hold a larger backlog until it has caught up. That allowance ended at the first moment below the limit. A late acknowledgement
then exceeded the limit again at once, too early for the receiver to count as silent.

**Fix.** The allowance lasts until the backlog is below half of the limit.

**Test.** `CongestionMonitorTest.secondStallAtTheEndOfACatchUpIsNoCongestion` fails without the fix. `OverloadTest` is unchanged.

**Cost.** An overload that begins during the last 100 ms of a catch-up is noticed later.

## The catch-up itself counted as an overload

After that fix, the scenario still failed with 44 of 400 runs: 39 of 100 seeds with the disk as the bottleneck, 4 with the shard, and 1 with the gateway.

**Cause.** At 70 to 80% of the capacity, the backlog of a stall saturates the cluster for up to four times its length. The gateway took any 300 ms of back pressure for an overload, unless
it had failed over itself. Its pacing made that worse. It admitted twice the recent drain rate, which is near 0 after a wait and at a new leader, so members fell behind by up to a second.

**Fix.** `LoadBaseline` compares the admitted requests with the gateway's median rate from before the back pressure. An overload fills a queue first, so it is over 150 ms ahead of that rate.
A catch-up is not. It starts no overload while it is less than 600 ms behind, and for 3 s of one member's wait at most. Pacing then allows twice the baseline, and at a new leader twice its burst in each second.

**Tests.** `AdmissionControlTest.catchUpAfterTwoStallsIsNoOverload` had 990 rejections without the fix; it has no failover, so no election's timing matters. `LoadBaselineTest` has no random input.
The scenario passes with the seeds 1 to 200 and all four bottlenecks.

**Cost.** P78 and P80 conflict when the capacity falls below the usual load, because that looks like a stall at first. The longest cancel in the simulator, in ms, over two seeds and the four bottlenecks:

| From 70% of the capacity | Before | After |
|---|---|---|
| The capacity halves | 228 to 890 | 561 to 981 |
| The load rises to 110% | 84 to 511 | 292 to 626 |
| The load rises to 150% or 500%, also right after a stall | | The same, except with the disk at 150%: 696 and 1,166 instead of 668 and 856 |

A flood that starts while a catch-up saturates the cluster can delay cancels for up to 3 s, as one after the gateway's own failover always could. Faults that put a member over 600 ms behind still cause rejections.

**Failed attempts.**

- The mean rate of the preceding seconds as the baseline, with the old pacing: earlier stalls and catch-ups skewed it, and 20 of 120 runs failed.
- No pacing at a new leader passed, but would let the backlog of a flood reach a shard at once. In that version, one run of 120 had `credit_unavailable` after a shard's failover of 0.85 s and two handovers.
- Not built: announcing each stall to all gateways. In a large cluster some group has always stalled recently, so no overload would start.
