# B360: a month that had traded since its mark stopped one basis before the limit

**Found by** a tester, a model, with the script `traded_month_stops_before_limit`, after the fix of [B350](b350-basis-stops-before-limit.md).

**How it showed.** The lead had a basis of 5, all months were marked at 100, and the back month traded there. The lead fell to the limit of 93. The back month stopped at 98, and a member that was due a margin call opened more.

**Cause.** B350's fix changed only how the anchor moves. A contract's own trades still moved with its lead average, which stops at the limits without the basis.

**Fix.** They move like the anchor: with the sum of the lead average and the basis. `PlainMarks` and the verifier's `MarkReplay` follow.

**Test.** `MarkStabilityTest.monthThatTradedAfterItsMarkFollowsALeadWithABasisToTheLimit`. The script passes.

**Not changed.** A refuted lead trade is still measured against the clamped average. That needs a partition of the engines, a basis and a limit at once, and was not run.
