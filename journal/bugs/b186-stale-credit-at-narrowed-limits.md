# B186: narrowed price limits shrank the hold for a stale feed

**Found by** a tester, a model, by reading. We reproduced it in a test of the ledger.

**Symptom.** After limits were narrowed from 50..150 to 99..101, a member with an order on a silent engine could spend the funds that this order's fill can lose.

**Cause.** `StaleExposure` took the loss of frozen credit from the current limits, although marks move to the widest of the day.

**Fix.** It takes the widest limits, as it does for positions. Those change without the reference data, so its cache now lasts for one entry.

**Test.** `StaleFeedTest.creditOnASilentEngineCountsAtTheWidestLimitsOfTheDay`.

**Cost.** While a feed is stale, an entry that changes a member's figures reads every contract once.
