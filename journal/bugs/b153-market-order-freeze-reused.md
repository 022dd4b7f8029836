# B153: the freeze that secured a market order's loss was spent again

**Found by** a tester, a model, with one broken link, and the script `market_order_freeze_reused_before_fill`.

**Symptom.** A market sell froze 1,400 a lot, lost 1,400 and collected 860. While the shard lacked the fills, the other 540 funded further orders, and an equity of 10,000 became -4,000.

**Cause.** The fix of [B2](b02-reserve-lent-before-fill.md) returned a fill's excess freeze to the shard only for an order that had frozen a loss. A market order secures its loss with its margin instead.

**Fix.** Any opening fill that loses more than the tolerance returns its excess freeze, which the shard withholds until it has the fill.

**Test.** `OutdatedStateTest.freezeThatSecuredTheLossOfAMarketOrderIsNotSpentBeforeTheShardHasTheFill` filled 16 lots without the fix, where the equity covers 10.

**Cost.** One comparison for each opening fill, and two messages for one that is that far from the mark.
