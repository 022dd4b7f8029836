# B124: after an operator's mark, a fall of the lead can raise another month

**Found by** a tester, a model, with the script `product_mark_then_trade_reverses`, after the fixes of B16 to B19.

**How it showed.** The months stood at 100 and 90. After a `--whole-product` mark at 99, lead trades at 98 took the second to 98. Release 0.3.0 does the same.

**Cause.** An anchor discards the month's own trades, and lead trades imply prices in the ratio of the settlement prices.

**Fix.** An operator's mark counts like the contract's own trades at that price. It records what the lead's mark implied at that time, and then follows the lead's move, but only toward the
lead, so that no move counts twice. Using the ratio of the anchors is wrong when only one month was marked ([marks](../marks.md)).

An operator who marks two months in turn, or an engine that has missed the lead's latest trades, would leave a false distance for the day. So the contract's engine measures the mark again at each earlier
trade or operator's mark that it hears of, until a later trade affects the contract. Such a revision moves no mark and confirms no gain.

**Fixes that failed.**

- The part of a product's mark that had waited for a listing was measured against the lead's later trades, which brought back B125. It now uses the lead's part of the same command.
- A listing copied only the price of a marked contract that had just become the lead. That contract's next trade made the distance a basis, which moved the new one from 94 to 96.5. One of 150 seeds of `MarkPropertyTest` showed it.

**Tests.** `MarkStabilityTest.fallOfTheLeadAfterAProductMarkRaisesNoMark` and the five tests behind it. The script passes.

**Cost.** An operator's mark of a month without trades now lasts until that month's next trades or mark. If it only anticipated a fall of the lead, the month does not follow the lead's recovery
up to the price at the time of the mark. A `--whole-product` mark, or a mark of the lead too, avoids that. `MarkAnchor` is 12 bytes longer.
