# B10: the bound of a close grew exponentially with the spread rows

**Found by** a tester, a model, in traffic at full size.

**Symptom.** Half of a rich member's closes got `insufficient_funds`. One lot's bound reached 10^13.

**Cause.** `CloseBounds` multiplied the ratios along every chain of spreads. Beyond 250 searches a second, `Admission` claimed the bound from the ledger, and kept
that denial even after a search had found a smaller need.

**Fix.**

- If a chain multiplies a loss beyond 8 times the largest margin of a spread, the bounds use a uniform margin of 0. The [existing proof](../funded-closes.md#a-rigorous-bound) holds for any
  uniform margin. A lot's bound is then its margin plus its calendar charge, and the slack is the scan of the account's linked products. A cap on the chain alone would be unsafe, because the
  loss is real for a portfolio with matching lots.
- An estimate is capped at the gross margin less the requirement, and takes only idle funds. Otherwise the account is searched. The rate limit is gone.
- A denial holds only for the refused amount and larger ones.

Two promises conflict here: no estimate refuses an order, and a request's cost does not grow with the portfolio. The first wins while the slice is short. A search of
more than 32 legs and products is now one linear pass.

**Tests.** `CloseBoundsPropertyTest.boundOfALotDoesNotGrowWithAChainOfSpreads`, and its two older properties, which cover both kinds of bound.
`LargeHedgeTest.floodOfClosesIsNeverRefusedForItsEstimates`.

The audit's `CloseFunding` required a large account's close to freeze exactly the bound or the need. With the cap, it accepts any amount between them.

**Script.** The tester's `full_size/close_bound_explodes` passes.

**Wrong guess.** The first threshold compared a loss with its own spread's margin, and so gave up on harmless 1:1 chains between products of unequal margin.

**Cost.** While a member's slice is short, each close and cancel of a large account costs a search.
