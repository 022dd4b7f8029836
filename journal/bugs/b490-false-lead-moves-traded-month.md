# B490: after a product's mark with a false lead, a month leaves the price of its own trades

**Found by** a tester, a model, on a cluster of 12 nodes. It breaks P40 and P41, and is a remainder of [B276](b276-product-mark-with-false-lead.md).

**How it shows.** The front month always trades at 100, and the back month, on another engine, at 94. The engines are cut apart. The front month grows by 8,000 lots, the back month trades 100,
and an operator marks the product with the back month at 94. The back month trades 600 more lots, and the link heals. Its mark is then 100, not 94. In the tester's script, that happened only if those trades ended 0.6 to 1 s after the cut.

| Commit | Failed trials of the script | Including a second script with the same history |
|---|---|---|
| fbf9f770, with the fix of B276 (fcd44ce4) | 5 of 30, in 3 of 3 runs | 9 of 37 |
| 6e57f341, before that fix | 1 of 20, in 1 of 2 runs, and only after the front month's next trade | 2 of 27 |

So the fix of B276 shows it earlier, and perhaps more often; the timing was not equal in the two builds. Without the partition, and without the mark, 0 of 10 trials failed.

**Cause.** Once a shard has relayed the front month's growth, the back month's trades are no lead trades, and `MarkCalculator.recordTrade` stores with them the lead average of the unrevised anchors, 94.
`reviseAnchor` later raises that average to 100, and `computeMark` takes the difference for a move of the lead.

The test's history confirms these values, read once from shard 0's calculator: the last trade is no lead trade and keeps its implied price of 94, while the anchor's implied price and the lead average go from 94 to 100 when the link heals.
The relay's part was only read in the code.

**Still open.** No fix was tried. As an untested remedy, compare each month's mark with its trades after the link has healed, and correct it with a single mark. Repeating the product's mark would move the other months to 94.

**Test.** `MarkStabilityTest.tradedMonthKeepsItsPriceAfterAProductMarkWithAFalseLead` is expected to fail: the back month's mark is 100. It passes without the partition, and without the product's mark.
It fails if the last trade follows the mark by 650, 850 or 1,050 ms, and passes with 50, 250, 450 or 1,550 ms.
