# B105: requests failed during a long fault of groups that they did not need

**Found by** 3 of the simulator's seeds 910000 to 910999, after the fixes were merged. Of the others, one was [B104](b104-baseline-cost-differs.md), and 996 passed.

**Symptom.** With 910619 and 910846, a market order got `credit_unavailable` although the groups that it needs were connected. With 910610, a withdrawal got no response. No seed accepted anything wrongly.

**Causes.** In each seed, a gateway could not reach an engine that the request did not need. The waits for marks, which we had also suspected, played no part.

1. 910610 and 910619: the shard withheld the margin of a hedge until that gateway would acknowledge its fill ([B13](b13-unreported-hedge.md)), and treated it as about to arrive. No fence ends such a partition.
2. 910846: after a fence, an opening order that can undo a hedge ([B80](b80-opening-order-undoes-spread.md)) was refused until the fenced orders on that engine had ended.
3. 910610, once the first was fixed: a higher margin rate stayed in progress, because it awaits the end of the closes that it leaves unfunded ([B12](b12-unfunded-reserve.md)), and their cancels could not reach that engine.

**Fixes.**

1. A gateway reports an unresponsive engine to the shards (`EngineStatus`). What is withheld for fills of that engine then counts as frozen, so a request that needs it gets `insufficient_funds` at once.
   That is the response that the account's events imply, and the one that an unconfirmed cancel already causes.
2. The reserve counts such an opening order at a bound that holds after any fills of the fenced orders (`FencedHedges`), until the fenced orders have ended.
3. Shard 0 relays those cancels and their confirmations (`CancelRelay`). The engine remembers a cancel whose order is still in the channel (`EarlyCancels`). The revocation of an exemption still awaits the link.

**Two promises conflict** in the first case: an order that fits passes, and nothing is wrongly accepted. The second wins, so the withheld margin stays unusable during the partition, although `available` includes it.
Releasing it would need the account's closes stopped, which we did not want as the price of another order or a withdrawal.

**Tests**, which need no seed: in `CloseFundingTest` `requestsAreDecidedWhileAGatewayCannotReachTheEngineOfAHedge` and `marginRateCompletesWhileTheGatewayCannotReachTheEngineOfAnUnfundedClose`,
and in `OpeningReserveTest` `openingOrderFreezesAnUpperBoundWhileFencedOrdersHaveNotEnded` and
`upperBoundEndsWithItsOrder`. `marginOfAHedgeIsWithheldUntilTheGatewayHasItsFill` expected its withdrawal to wait for the end of the partition. It now expects that it is not paid, and the same refusal.

**Cost.** A withdrawal that needs the withheld margin is refused after 1 to 2 s of such a partition, instead of waiting for 30 s. While fenced orders remain, each request of their account visits its orders.
