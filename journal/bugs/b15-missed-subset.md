# B15: the close reserve missed the worst subset of the closes

**Found by** a tester, a model, in one product with a calendar charge above the lot margin. `CloseCalculatorTest` tolerated the misses across products.

**Symptom.** A reserve of 7,500 for closes that raised the requirement by 10,000.

**Cause.** The search tried four outcomes of each product, one product at a time. It also ignored partial fills, which can be worse than any subset: a count of a spread is rounded
down, and a leg can pass through zero. And it capped each hedge at its own gross margin, although the cap is the account's.

**Fix.** `WorstCaseSearch` is a best-first branch and bound over an interval of net lots for each contract. A node's bound takes the least credits that interval arithmetic allows
(`CreditFractions`), and the worst ends of the intervals for the scan and the calendar charge. After 128 splits it returns the highest open bound, so it errs only upward.

Of the test's 5,000 accounts none is too low. 34 are above the worst fills that the test can enumerate, all with five or more closes, and by at most 58% of a positive need.

Enumerating the corners was rejected on paper: spreads form in priority order, so the requirement is not convex.

**Tests.** `CloseCalculatorTest.increaseMatchesTheWorstFillsOfTheCloses` no longer tolerates a miss. `CloseBoundsPropertyTest.searchCoversAllPartialFillsAndIsExactForFewLots`
enumerates all fills under random ratios, weights, marks and calendar charges, and passed 30,000 seeds.

**Script.** The tester's `orders/close_reserve_misses_subset_in_one_product` passes.

**Cost.** Up to 257 evaluations for a hedge with many closes across products. A large portfolio takes the first bound, which freezes more than the old search did.
