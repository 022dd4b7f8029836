# B124: after an operator's mark, a fall of the lead can raise another month

**Found by** a tester, a model, with the script `product_mark_then_trade_reverses`, after the fixes of B16 to B19.

**How it shows.** The months stood at 100 and 90. After a `--whole-product` mark at 99, lead trades at 98 took the second to 98. Release 0.3.0 does the same.

**Cause.** An anchor discards the month's own trades, and lead trades imply prices in the ratio of the settlement prices.

**Open.** No fix was tried, for lack of time. Using the ratio of the anchors is wrong when only one month was marked ([marks](marks.md)); a product's mark could carry a basis instead. `MarkStabilityTest.fallOfTheLeadAfterAProductMarkRaisesNoMark` is expected to fail.
