# B506: a late pass let a member trade on an old mark

**Symptom.** With 900,000 accounts on 8 shared cores, a member that a 7% move put in a margin call opened positions for 4.9 s. Nothing bounded a pass.

| Option | Verdict |
|---|---|
| Sweep the slices of members that are not revalued | A message for each member and gateway, and as many to restore them, when the shard is already late |
| Withhold the whole lease | Takes 6 s to expire, and stops revalued members too |
| Suspend the lease for the late members | Chosen: one bit set for each gateway, at most every 50 ms, and one bit test for an order |

A member is late if its figures lack a mark that arrived 1.5 s ago. Passes start at least every second and take up to 0.25 s at full size, so a healthy run suspends nobody.
Any change of a mark counts, because a small one can also cause a margin call. A shard whose passes always take over 1.5 s therefore delays orders in every pass.
A bound on each member's loss would spare most of them, but needs figures that only the pass computes.

**Test.** `LateCorrectionTest` stretches a pass to 3 s. The late member's order was accepted before the fix.
