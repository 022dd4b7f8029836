# B243: a higher margin rate shrank the hold for a stale feed

**Found by** a tester, a model, with an engine cut off from the shard.

**Symptom.** A hidden fill had lost 38,000. The desk doubled the margin rate, the hold fell from 59,000 to 29,500, and the member spent the difference.

**Cause.** `StaleExposure` converted frozen credit to lots at the current rate, although it had been frozen at the old one. [B186](b186-stale-credit-at-narrowed-limits.md) was the same mistake for price limits.

**Fix.** It uses the lowest rate of the trading day, because an order keeps its freeze until the settlement.

**Test.** `StaleFeedTest.creditOnASilentEngineCountsAtTheLowestMarginRateOfTheDay`. **Script.** The tester's `higher_rate_shrinks_stale_hold` passes.

**Limits.** Release 0.3.0 recorded no earlier rates, so on the day of an upgrade only later changes count.

**Cost.** After a rise, a stale feed withholds more than the newer orders can lose.
