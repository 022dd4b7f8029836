# B118: a large close that left the requirement constant needed a reserve

**Found by** a tester, a model, in the fix of [B15](b15-missed-subset.md).

**Symptom.** A close of 5,000 lots in a 1:1 spread with a credit of 50% froze 1,950.02, or was rejected without funds.

**Cause.** Where the requirement is constant, no node's bound falls to it, and the search ends at its limit.

**Fix.** A search that reaches its limit returns at most the closed form of `HedgeBounds`, which [B80](b80-opening-order-undoes-spread.md) derives. That is exact for one spread with ratios of 1 and equal
margins. Otherwise it can exceed the need by one count and by the skew, but not in proportion to the order.

**Test.** `CloseCalculatorTest.largeCloseThatLeavesTheRequirementConstantNeedsNothing`. `CloseBoundsPropertyTest.closedFormCoversAllFillsOfClosesWithLosses` passed 300,000 seeds.
The bound of a chain of 18 products fell from 1,260 to 720, where the worst fills need 360.

**Script.** The tester's `neutral_close_needs_reserve` passes.

**Cost.** One pass over the hedge after a search that has reached its limit.
