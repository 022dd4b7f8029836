# B330: marking the lead before the next month erased the basis

**Found by** a tester, a model, with the script `order_of_marks_decides_basis`, after the fix of [B224](b224-roll-misses-basis.md).

**How it showed.** The months traded at 100 and 108, and were marked at 110 and 118. The roll took all marks to 118. So did a repeated mark of the next month, or marks of all months before any trade.

**Cause.** The lead's mark became a sample against the next month's old price. An operator's mark recorded no samples, and so overwrote the earlier side of the pending ones. My fix of B224 had also dropped the evidence of a third month's mark.

**Fix.** An operator's mark records the samples like a trade. If both months are marked, the earlier price counts with the distance that it had at its time. A later mark of any month that agrees with the lead is a sample again.

**Tests.** `MarkStabilityTest.marksOfBothMonthsKeepABasisInEitherOrder`, `repeatedMarkOfTheNextMonthKeepsABasis` and `laterMarkThatAgreesWithTheLeadShowsABasis`.

**Open.** If only the last of all marks shows a distance, it is no basis. Those are the same events as an earlier mark of the lead and a move that starts in the next month, which `MarkPropertyTest` requires the other months to follow.
`markOfTheLeadAndThenOfTheNextMonthShowsABasis` is expected to fail. A `--whole-product` mark afterwards shows the basis.

**A fix that failed.** The distance of a marked month became its basis if the previous lead was marked too and had not traded since. That passed the test. But with the lead marked at 100, and a fall to 92 that is first marked
and then traded in the next month, the other months stayed at 100 instead of 92. It was reverted. The two histories have the same events, so no rule can give both their marks, and ignoring a fall pays out money.
