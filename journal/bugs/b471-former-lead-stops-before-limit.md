# B471: a former lead that had converged stopped one basis before the limit

**Found by** a tester, a model, with the script `former_lead_stops_before_limit`, after the fix of [B360](b360-traded-month-stops-before-limit.md).

**How it showed.** A former lead with a basis of -5 traded at the lead's price of 100. The lead fell to the limit of 93, the month stopped at 98, and a margin call was missed.

**Cause.** Its trades moved with the sum of the lead average and its outdated basis, which reached the limit first.

**Fix.** That fix is reverted. [B360](b360-traded-month-stops-before-limit.md) has the figures of a narrower version.

**Test.** `MarkStabilityTest.formerLeadThatHasConvergedFollowsTheLeadToTheLimit`.
