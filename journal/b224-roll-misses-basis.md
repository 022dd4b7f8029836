# B224: a roll at unchanged prices can miss the basis

**Found by** a tester, a model, with the script `roll_misses_basis`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** With the months at 100 and 108, all marks went to 108 when the second became the lead.

**Cause.** The evidence is lost if the new lead's earlier trade has left its window, if the previous lead's last trade was no lead trade, or if one of its last 20 lots disagrees.

**Open.** No fix was tried, for lack of time. `MarkStabilityTest.rollKeepsABasisAfterManyLotsOfTheNextLead` is expected to fail.
