# B334: a mark that a quiet engine could not deliver confirmed a later gain

**Found by** a tester, a model, with the script `quiet_engine_reports_no_range --variant mark`.

**How it showed.** An operator marked 70 on an engine that was cut off from a shard. 3 s later a member closed at 100 on another engine, and then withdrew 5,000 instead of 2,000.

**Cause.** The anchor was the channel's first unacknowledged message, so no range came with it, and the shard took it for current.

**Fix.** A shard treats a new anchor from a stale feed as a missed mark, as in [B220](b220-missed-mark-confirms-later-gain.md).

**Test.** `UnconfirmedGainsTest.markFromAStaleFeedConfirmsNoLaterCloseOnAnotherEngine`.

**Open.** A feed is stale only after 2 s. `brieflyDelayedMarkConfirmsNoLaterCloseOnAnotherEngine` is expected to fail. Closing that gap needs a stamp in each fill.
