# B350: months with a basis stopped one basis before the daily limit

**Found by** a tester, a model, with the script `marked_months_stop_before_limit`, after the fix of [B331](b331-marked-months-ignore-lead.md).

**How it showed.** All months were marked at 100, and the lead had a basis of 5. It fell to the limit of 93, and the others stopped at 98. Marked at 93, they later stopped at 95 instead of 100.

**Cause.** The lead's price less its basis was clamped to the limits before the month's basis was added. So was the start price of an operator's mark.

**Fix.** For a month with a basis, only the sum is clamped, and its start price may lie beyond a limit.

**Test.** `MarkStabilityTest.markedMonthsFollowALeadWithABasisToTheLimitAndBack`.
