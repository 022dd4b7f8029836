# B103: a second stall at the end of a catch-up counted as congestion

**Found by** `OverloadTest.openingBurstStallsAndFailoversAtNormalPeakRejectNothing`, when the fix of B9 changed the simulator's random sequence.

**Symptom.** About 200 orders were rejected as `overloaded`, 1.5 s after a shard's failover at 70% of its capacity. Release 0.3.0 does the same with 3 of the seeds 1 to 30.

**Cause.** After a stall, a channel may hold a larger backlog until it has caught up. That allowance ended at the first moment below the limit. A late acknowledgement
then exceeded the limit again at once, too early for the receiver to count as silent.

**Fix.** The allowance lasts until the backlog is below half of the limit.

**Test.** `CongestionMonitorTest.secondStallAtTheEndOfACatchUpIsNoCongestion` fails without the fix. `OverloadTest` is unchanged.

**Cost.** An overload that begins during the last 100 ms of a catch-up is noticed later.

**Still open.** In about one seed of 30 that scenario rejects orders for another reason. The burst after a gateway's stall of 200 ms congests a later channel for 75 ms, and a failover within
the next second then counts as a continued overload.
On the merged fixes, 2 of the seeds 1 to 30 fail. `OverloadTest.stallsAndFailoversRejectNothingWithOtherSeeds` runs those, and is expected to fail.
