# B337: an idle month drifted while two months took the lead in turn

**Found by** a tester, a model, with the script `alternating_lead_drifts`.

**How it showed.** Two months traded 500 lots at a time at one common price, and changed the lead hundreds of times. The idle month ended up to 8% away.

**Cause.** A price step at a change of the lead looks like a change of the distance. Each basis is measured against the other, so their common part was a random walk.

**Fix.** When a contract returns to the lead, its basis does not grow toward the sign of the previous lead's by up to 1/16 of its range of limits. It can always shrink, which pulls the common part back to 0.

**Tests.** `MarkStabilityTest.idleMonthFollowsSmallStepsAtWhichTwoMonthsTakeTheLeadInTurn`, and `rollBackKeepsALargeChangeOfTheDistance` for the other direction.
A first test with a random walk of 600 trades passed without the fix too, and was replaced.

**Cost.** If the distance between two months really narrows by up to that much before the lead returns, the idle months then move by it, toward the returning lead.

**Open.** Larger steps still add up, because they look like real changes of the distance. With prices drawn from 99 to 101 and limits of 80 and 120, the idle month reached 96 in one of three seeds.
`idleMonthFollowsLargeStepsAtWhichTwoMonthsTakeTheLeadInTurn` is expected to fail.

**A fix that failed.** Without the threshold, a returning lead's basis never grew toward the sign of the previous lead's. That passed the test, but `rollBackKeepsALargeChangeOfTheDistance` failed: a real change of the distance moved the idle month.
It was reverted. A step between the two months' trades and a change of their distance are the same trades, so any threshold only chooses which of the two is wrong.
