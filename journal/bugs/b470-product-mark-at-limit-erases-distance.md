# B470: a product's mark at a limit erased the distance between the months

**Found by** a tester, a model, with the script `product_mark_at_limit_erases_distance`, after the fix of [B361](b361-first-mark-at-limit-has-no-basis.md).

**How it showed.** The lead stood at 100 and the others at 105. After a `--whole-product` mark at the limit of 107 and a return to 100, all stood at 100, and a due margin call vanished.
Of 300 random limit days, 48 were worse than before that fix.

**Cause.** The command clamps the other months to the limit, and that fix took their equal prices for convergence.

**Fix.** That fix is reverted. Exempting only a product's mark would have left the same error for single marks at true prices.

**Test.** `MarkStabilityTest.productMarkAtALimitKeepsTheDistanceOfTheMonths`.
