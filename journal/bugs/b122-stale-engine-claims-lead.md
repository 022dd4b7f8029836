# B122: after a pause of its engine, 20 lots of a thin month move the busy month

**Found by** a tester, a model, with the script `stale_engine_claims_lead`, after the fixes of B16 to B19.

**How it showed.** The front month grew from 1 to 5,000 lots while the other engine was paused. That engine then matched 20 lots at the limit, and the front month followed until its next lead trades.

**Cause.** Since the fix of B16, an engine decides from the open interests that it has heard of whether a trade is a lead trade, and no receiver corrected it.

**Fix.** The engine's decision is a claim. Each engine publishes since when its contracts have been above each of a series of levels of open interest (`OpenInterestLevels`), and
every group refutes a claim if another contract was larger at its stamp. A refuted trade counts like any trade outside the lead. Each contract keeps its own claims, and the product's
window is derived from those, so a false claim displaces no trade of another contract and the result does not depend on the order of arrival.

| Option, compared on paper | Outcome |
|---|---|
| No lead trade until the other engines have responded to a probe | A stopped engine ends lead trades on the healthy ones |
| The engine corrects its trades when it catches up | The shards move the busy month meanwhile, and for good if the engine stays cut off |
| Order lead trades by the volume before them, not by their stamps | After a long partition, the larger volume wins against later trades |
| Refute by the other contract's retained trades | They leave the window, and the thin month's mark then jumps without a trade of its own |
| **Refute by periods above levels** | Bounded, and a verdict changes only if the open interest falls below the level and grows again |

**The same mistake elsewhere.** A product's mark published the marking engine's outdated open interest of other engines' contracts, which made a thin month the lead
at every group. Only a contract's engine now sets its open interest.

**Tests.** `MarkStabilityTest.fewLotsOnAnEngineThatMissedTheLeadsGrowthMoveOnlyTheirOwnMark` and `productMarkOnAnEngineThatMissedTheLeadsGrowthKeepsTheLead`,
`DelayedFeedPropertyTest`, and delayed engines in `MarkPropertyTest`. The script passes.

**Limit.** A claim stands if the other contract was less than twice as large. It then needs at least half of that contract's minimum volume for the same effect.

**Cost.** A lead trade is added to a third window and compared with each contract of its product. A contract sends one message for each eighth by which its open interest grows,
and one at its first trade. The feed's messages for trades are unchanged.
