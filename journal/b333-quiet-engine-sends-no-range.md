# B333: a fill from a quiet engine arrived after a low that the shard had seen without it

**Found by** a tester, a model, with the script `quiet_engine_reports_no_range --variant low`.

**How it showed.** A member bought on an engine that was cut off from its shard. The lead on another engine fell to 70 and returned. The member then withdrew 4,000 instead of 1,000.

**Cause.** An engine started its ranges only at an event of its own after the shard had become unresponsive.

**Fix.** Another engine's trades and anchors start and extend them too.

**Test.** `UnconfirmedGainsTest.fallAfterAFillThatAQuietEngineCouldNotReportStaysUnconfirmed`.

**Cost.** While a shard is unresponsive, an engine computes the marks of its changed products at each publication of another engine.

**Open.** A low that has reversed within the 1 s before the engine finds the shard unresponsive is still missed. `fallRightAfterAFillThatAQuietEngineCouldNotReportStaysUnconfirmed` is expected to fail.
