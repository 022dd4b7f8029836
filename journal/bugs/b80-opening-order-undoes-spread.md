# B80: an opening order undid a spread unfunded

**Found by** a tester, a model, without any fault.

**Symptom.** An account was long 100 X (lot margin 100) and short 100 Y (500). It sold 100 X to open, froze 10,000, and raised its requirement by 38,000.

**Cause.** The documented freeze assumed that an opening lot adds at most its margin.

**First fix, incomplete.** It marked the products in which a lot can add more with fractional counts and equal margins, and `WorstCaseSearch` counted the opening orders in those. That missed the rounding of
counts, the unequal margins of months, and a later spread or margin rate: in a 3:1 spread of equal value, one lot adds 3.8 times its margin. Its searches took a third of a gateway's CPU time. Searching
all opening lots was rejected: the search is inexact where the requirement rises by exactly the margin, so ordinary orders would freeze too much.

**Fix.** The close reserve counts every opening order, by a bound in closed form (`HedgeBounds`), and the search counts only closes. The bound holds after any fills of the closes, so the two add up.
After a fence it also holds after any fills of the fenced orders. Two promises conflict: an opening order needs exactly its lot margin, and nothing is wrongly accepted. The second wins. The order's own freeze is unchanged.

## The bound

For each product, `u` is the least margin of a unit of delta among the account's contracts, and the *skew* is the signed scan less `u * delta`. The *offset* is the weight of the opening fills that oppose the delta or each other.

| Part | Beyond the margin | Why |
|---|---|---|
| Scan | `-2 * u` for each unit of offset, plus twice the skew that opposes the delta | An offsetting lot lowers the scan, and has frozen its margin |
| Calendar charge | The charge of each unit of offset | No other lot raises the smaller side |
| Credit at `u`, with fractional counts | The [chain's loss](../funded-closes.md#a-rigorous-bound) for each unit, over the spreads that the account can form | Only units below the delta that the other legs can use count: above it, no count changes |
| Whole counts, skew and cents of the credit | One slack for the hedge | Only if a count can fall. That takes a lot that reduces a delta, whose saving is subtracted, or one that displaces a later spread |

If no count can fall, a credit falls only as new lots lower the product's mean margin. In any case no more is lost than the credit that the closes can leave.

**Tests.** `OpeningReserveTest`, `SkewedHedgeTest.openingLotThatEndsTheCreditOfASkewedScanIsFunded` and `CloseCalculatorTest.openingOrderThatCanUndoNoSpreadAddsNothing`.
`CloseBoundsPropertyTest.increaseCoversAllFillsOfOpeningOrdersAndClosesWithLosses` tolerates no slack, unlike the test that it replaces, and passed 300,000 seeds. `DelayedChannelPropertyTest` has a 50:1 spread, and fails without the fix.

**Script.** The tester's `opening_order_breaks_hedge_unfunded` passes.

**Cost.** In a product with a spread or a calendar charge, each opening order of a two-sided account takes one pass over at most 16 contracts, or an estimate. A mark or a margin rate can now
raise the reserve of an opening order, and cancel it if the member has no funds. One run each of `benchmarks/run policies --preset tidemark --duration 2 --commit-us 2000`:

| | 0.3.0 | First fix | Before this fix | After it |
|---|---|---|---|---|
| False rejects in 100,000 | 0.00 | 1.00 | 0.50 | 0.50 |
| Credit requests in 1,000 orders | 2.7 | 3.7 | 3.8 | 3.8 |
| p99, ms | 7.7 | 7.7 | 7.8 | 7.8 |

`benchmarks/run state-machines` gave a gateway 9.6 to 12.5 µs for an order before, and 11.4 to 14.6 after, on an overloaded machine. Both figures precede the tighter estimate below.

The first version of the estimates charged each opening lot the calendar charge. `AllocationPolicyTest`'s switch of gateway then had a p99 of 82 ms, over its bound of 80, and has 67 with the tighter
estimate. That is mostly chance: over ten seeds the mean was 68 ms before the fix, 67 with the first version and 67 now.
