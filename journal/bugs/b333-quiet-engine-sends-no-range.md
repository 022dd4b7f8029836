# B333: a fill from a quiet engine arrived after a low that the shard had seen without it

**Found by** a tester, a model, with the script `quiet_engine_reports_no_range --variant low`.

**How it showed.** A member bought on an engine that was cut off from its shard. The lead on another engine fell to 70 and returned. The member then withdrew 4,000 instead of 1,000.

**Cause.** An engine started its ranges only at an event of its own after the shard had become unresponsive.

**Fix.** Another engine's trades and anchors start and extend them too.

**Test.** `UnconfirmedGainsTest.fallAfterAFillThatAQuietEngineCouldNotReportStaysUnconfirmed`.

**Cost.** While a shard is unresponsive, an engine computes the marks of its changed products at each publication of another engine.

**A second fix.** A low that reversed within the 1 s before the engine found the shard unresponsive was still missed. The shard now keeps the range of the marks that other engines have caused since each engine's
latest answered probe (`FeedOrder`). Once that range is a large move, it probes the engine at once, and each fill that arrives before the response counts from the worst mark of the range. That needs no clock and no new message.
`fallRightAfterAFillThatAQuietEngineCouldNotReportStaysUnconfirmed` was expected to fail, and `purchaseOnAnotherEngineSoonAfterAReversalAddsNoGain` guards the other direction.

**Its cost.** One lookup for each fill at a shard, and one probe of each other engine of the product at a large move. A fill within that round trip can have the move withheld from withdrawals until a mark or the settlement.

**Limit.** As between two passes, a move below a quarter of the lot margin is ignored. Counting every tick would add up over a market maker's fills.
`UnconfirmedGainsTest.smallFallRightAfterAFillThatAQuietEngineCouldNotReportStaysUnconfirmed` shows it and is expected to fail: 40 is withheld instead of 240.
All 240 are withheld without the partition, or if the fall comes 2 s after the fill.
