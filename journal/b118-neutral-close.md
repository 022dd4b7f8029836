# B118: a large close that leaves the requirement constant needs a reserve

**Found by** a tester, a model, in the fix of [B15](b15-missed-subset.md). **Open; no fix was tried, for lack of time.** That fix stays, because its error was a wrong accept.

**Symptom.** A close of 5,000 lots in a 1:1 spread with a credit of 50% freezes 1,950.02, or is rejected without funds.

**Cause.** Where the requirement is constant, no node's bound falls to it, and the search ends at its limit.

**A fix to try.** Evaluate only the corners where the requirement is convex, as for one 1:1 spread of uniform margins.

**Test.** `CloseCalculatorTest.largeCloseThatLeavesTheRequirementConstantNeedsNothing`, which is expected to fail.
