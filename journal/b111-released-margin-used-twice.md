# B111: the margin that a close releases can be used twice

**Found by** a tester, a model, in plain use, and by a developer, also a model, by reading. **Open.**

**Symptom.** An account is long 100 lots and short 50, with a requirement and an equity of 5,000. It rests a sell of 50 at a loss of 5,000, which the released margin secures. A second sell of 50
then passes for nothing, since both together leave the requirement at 5,000. If both fill, the equity is 0. A hedge that opens behind the first close has the same effect.

**Cause.** A close's tolerance is computed once, at its entry, and the reserve counts only requirements. The excess is at most the requirement that the live closes release.

**A fix to try.** Keep the unsecured loss for each leg, and add it for each filled lot in `WorstCaseSearch`. The audit's `IdealCloses` and `CloseFunding` need the same term.

**Test.** `CloseFundingTest.releasedMarginThatSecuresALossFundsNoLaterClose`, which is expected to fail.
