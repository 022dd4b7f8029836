# B80: an opening order undid a spread unfunded

**Found by** a tester, a model, without any fault. **Partly fixed.**

**Symptom.** An account was long 100 X (lot margin 100) and short 100 Y (500). It sold 100 X to open, froze 10,000, and raised its requirement by 38,000.

**Cause.** The documented freeze assumed that an opening lot adds at most its margin.

**Fix.** `CloseBounds` marks the products in which a lot can add more, by their spreads and calendar charge. The close reserve counts opening orders in those products: `WorstCaseSearch` extends
a leg's interval by their lots, and subtracts their margin. It first drops the lots that the account's own spreads cannot make costly; without that, a gateway's CPU time tripled. So they also get the reserve's other rules: a hedge that opens behind them frees nothing that they can undo, and estimates serve large portfolios.
Two promises conflict: an opening order needs exactly its lot margin, and nothing is wrongly accepted. The second wins. The order's own freeze is unchanged.

**Still open.** The mark disregards the rounding of counts and the skew between months. In a 3:1 spread of equal value, one opening lot breaks a whole count, and adds 3.8 times its margin. That is
at most one count for each spread of an account, plus the skew. Searching those lots too would close it, but the search is inexact where the requirement
rises by exactly the margin, so ordinary orders would freeze too much. That was not built.
An order is also judged by the terms at its entry, so a later spread or margin rate does not add it to the reserve.

**Tests.** `OpeningReserveTest`, whose `openingLotThatBreaksAWholeCountIsFunded` is expected to fail. `CloseBoundsPropertyTest.searchCoversWhatOpeningOrdersAddBeyondTheirMargin`.
`DelayedChannelPropertyTest` now opens positions along a 1:3 chain.

**Script.** The tester's `opening_order_breaks_hedge_unfunded` passes.

**Cost.** In a marked product, each opening order, cancel and fill of a two-sided account takes a search or an estimate. At full size that is a third of a gateway's CPU time in a
profile of `benchmarks/run state-machines`, so about 50% more than before. The machine was too busy for a direct comparison.
With all of this release's changes to closes, `benchmarks/run policies --preset tidemark --duration 2 --commit-us 2000` gives 1.00 false rejects in 100,000 and 3.7 credit
requests in 1,000 orders, against 0.00 and 2.7 in 0.3.0. The p99 is 7.7 ms in both. That is one run each.
