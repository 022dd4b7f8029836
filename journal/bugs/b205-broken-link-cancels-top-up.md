# B205: one broken link cancelled an order whose fill needed more margin

**Found by** a model that compared the pages of the manual: [guarantees](../../docs/guarantees.md) promises that one broken link cancels no order.

**Symptom.** The link between the leaders of an engine and a shard breaks. An order then trades at a price or a margin rate that needs more than its freeze
and the engine's slice, and is cancelled with `credit_unavailable`. That hit incoming orders and, after a higher margin rate, resting ones.

**Cause.** The engine waited about 100 ms for the funds, and a channel needs about 400 ms for another route.

**Fix.** The claim waits 600 ms more if the member's shard is responsive (`Matcher.extendDeadline`). The order does not trade meanwhile, so no money is at risk.
The extension follows from the order's deadline, and adds no state.

**Tests.** `BrokenLinkTest.incomingOrderWhoseFillNeedsATopUpIsNotCancelled` and `restingOrderWhoseFillNeedsATopUpIsNotCancelled` failed in all three directions.
Two tests encoded the old timeout. `EngineTest.lateTopUpCancelsTheOrder` now expects no cancel at the first deadline and the same cancel at the second.
`SimulatedOrderEndTest.orderIsCancelledWhenTopUpDoesNotArriveInTime` cuts the shard off for 800 ms instead of 200. No script on real processes was run.

**Cost.** If the funds are at an unreachable gateway, or the shard has just stopped, such an order and its account's later ones on that engine wait about 700 ms instead of 100.
