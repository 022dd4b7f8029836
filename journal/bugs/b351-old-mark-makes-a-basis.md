# B351: a mark that the lead had reached turned the next fall into a basis

**Found by** a tester, a model, with the script `old_mark_turns_fall_into_basis`.

**How it showed.** The next month was marked at 95, and the lead followed. The market fell to 88 in the next month, which took the lead, and the others stopped at 93.

**Cause.** A sample took the mark's distance at its own time, although it showed none against the sampled lot. The fix of [B332](b332-old-lot-makes-a-basis.md) covered only trades.

**Fix.** An operator's mark follows the same rule as a trade.

**Test.** `MarkStabilityTest.markThatTheLeadHasReachedMakesNoBasisOfALaterFall`.
