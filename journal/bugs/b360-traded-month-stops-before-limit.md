# B360: a month that had traded since its mark stopped one basis before the limit

**Found by** a tester, a model, with the script `traded_month_stops_before_limit`, after the fix of [B350](b350-basis-stops-before-limit.md).

**How it showed.** The lead had a basis of 5, all months were marked at 100, and the back month traded there. The lead fell to the limit of 93. The back month stopped at 98, and a member that was due a margin call opened more.

**Cause.** B350's fix changed only how the anchor moves. A contract's own trades still moved with its lead average, which stops at the limits without the basis.

**Two fixes that failed.** The first moved a contract's own trades like its anchor, with the sum of the lead average and the basis. The script passed, but it caused [B471](b471-former-lead-stops-before-limit.md).
The second did that only for a contract that has its basis from a mark and has not led today. Both scripts passed, and the tester's 300 limit days without marks showed no difference from the old rule.
But of 300 with marks, the first difference was worse in 7 and not worse in 12, and 194 ended with a wrong mark instead of 193. That is no clear gain, so both are reverted.

**Open.** Mark the month when the lead reaches a limit. Taking the larger of the two moves needs both averages in each trade, and was not tried.

**Test.** `MarkStabilityTest.monthThatTradedAfterItsMarkFollowsALeadWithABasisToTheLimit` is expected to fail.
