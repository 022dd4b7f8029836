# B185: a higher margin rate during a partition reopened B13

**Found by** a tester, a model, by reading. We reproduced it in the simulator.

**Symptom.** A gateway lacked the fill that completed a hedge, and the margin rate tripled. The member withdrew all but the old margin, and its gateway still took a close of the hedge for nothing.

**Cause.** The amount that [B13](b13-unreported-hedge.md) withholds was computed only at a fill or an acknowledgement, counted the missing lots at their old freeze, and had no effect if the pool lacked it.

**Fix.**

- Each revaluation of a member recomputes the amount, which now includes what the engine has added to a freeze.
- The missing lots count at their current margin (at first only on suspect engines, which left [B212](b212-old-freeze-hides-hedge.md)). Once the gateway has reported the engine as unresponsive, or a margin rate has changed, the shard recalls slices to cover the amount.
- If the member lacks it, the shard suspends the account's closes (`CloseSuspensions`). The gateway rejects new ones and cancels the live ones, until a deposit or the fills arrive.

**Tests.** In `CloseFundingTest`: `higherMarginRateRaisesWhatIsWithheldForAHedge`, `lotsThatTheGatewayLacksCountAtTheCurrentMarginRate`, `topUpOfAFillThatTheGatewayLacksIsWithheld`,
`higherMarginRateStopsClosesBeforeTheGatewayNoticesThePartition` and `closesOfAHedgeStopWhileItsMarginCannotBeWithheld`.

**Marks.** At first, a higher mark stopped closes only once the gateway had noticed the partition, after 1 to 2 s. That met the 2 s in which a price move binds, but accepted a close
that left a requirement of 12,500 on an equity of 10,000. Treating each mark like a rate would refuse funded requests without a fault.

Every 75 ms, the shard now looks for an engine of which the gateway has acknowledged none of an account's outstanding fills (`GatewayPositions.checkOverdueFills`). While the pool lacks the withheld amount,
that account takes no new close. Its live closes stay until the gateway reports the engine: cancelling them would cost a member in a margin call its closes at every failover.
The tests are `higherMarkStopsClosesBeforeTheGatewayNoticesThePartition`, `markThatFollowsTheFillAtOnceStopsClosesWhenTheFillIsOverdue` and `overdueFillStopsOnlyNewClosesUntilItIsAcknowledged`.

**Limits.** A new close still passes in the first 75 to 225 ms after the fill, which is less than a mark may need to reach a gateway. A resting one can trade for the 2 s. A command completes without waiting for the cancels. Opening orders are not suspended, and a close on the unreachable engine can trade until its cancel arrives.

**Cost.** The amount is an upper bound, up to the account's gross margin. So a close that the member could fund can be refused or cancelled, if its funds are short during such a partition.
A new close is also refused during a gateway's stall or failover, if the pool lacks the amount although slices have it. The shard visits the hedged accounts with fills in transit 13 times a second.
