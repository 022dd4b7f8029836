# B122: after a pause of its engine, 20 lots of a thin month move the busy month

**Found by** a tester, a model, with the script `stale_engine_claims_lead`, after the fixes of B16 to B19.

**How it shows.** The front month grew from 1 to 5,000 lots while the other engine was paused. That engine then matched 20 lots at the limit, and the front month followed until its next lead trades.

**Cause.** Since the fix of B16, an engine decides from the open interests that it has heard of whether a trade is a lead trade. Release 0.3.0 did not have this bug, but B16 needs no fault, so that fix stays.

**Open.** No fix was tried, for lack of time. An engine could take no trade for a lead trade until its peers have answered a probe. `MarkStabilityTest.fewLotsOnAnEngineThatMissedTheLeadsGrowthMoveOnlyTheirOwnMark` is expected to fail.
