# B334: a mark that a quiet engine could not deliver confirmed a later gain

**Found by** a tester, a model, with the script `quiet_engine_reports_no_range --variant mark`.

**How it showed.** An operator marked 70 on an engine that was cut off from a shard. 3 s later a member closed at 100 on another engine, and then withdrew 5,000 instead of 2,000.

**Cause.** The anchor was the channel's first unacknowledged message, so no range came with it, and the shard took it for current.

**Fix.** A shard treats a new anchor from a stale feed as a missed mark, as in [B220](b220-missed-mark-confirms-later-gain.md).

**Test.** `UnconfirmedGainsTest.markFromAStaleFeedConfirmsNoLaterCloseOnAnotherEngine`.

**A second fix.** A feed is stale only after 2 s, so a shorter delay still confirmed the gain. The shard now assumes that an anchor or a large move from one engine
precedes every fill from another that arrived while it was in transit: since its stamp, less the most that any stamp has been ahead of the shard's clock, but not before the engine's latest answered probe. Those fills count against the new marks, and a mark of another contract does not confirm them.
An anchor also precedes the large moves of other engines since that probe, with the ranges of [B333](b333-quiet-engine-sends-no-range.md).

**Its tests.** `brieflyDelayedMarkConfirmsNoLaterCloseOnAnotherEngine` was expected to fail. Three more orders of events had the same cause: `brieflyDelayedFallPrecedesALaterCloseOnAnotherEngine`,
`brieflyDelayedMarkConfirmsNoLaterReversalOnAnotherEngine` and `brieflyDelayedMarkOfOneContractConfirmsNoGainOfALaterCloseOfAnother`. `closeOnAnotherEngineRightBeforeAFallGainsNothing` guards the other direction.

**Two fixes that failed.** Without the stamps, all fills since the latest answered probe counted, which is about 1 s. `MarkTest` then had a withdrawal refused after a fall that cost a new calendar spread nothing.
The first version recorded each anchor for all contracts of its product. `LargeCommandTest`'s settlement then ran for over 9 minutes. It is now one record for each product and engine.

**Cost.** A fill on another engine while a large move or a mark is in transit has its gain against the new mark withheld from withdrawals, until a mark or the settlement. Clock skew lengthens that time, up to about 1 s.

**Limit.** A clock that jumps ahead during the delay itself hides that much of it, as does a clock that is ahead at an engine's first event.
`UnconfirmedGainsTest.brieflyDelayedMarkConfirmsNoLaterCloseAfterAClockJump` shows it and is expected to fail: nothing is withheld instead of 100. It passes without the jump,
and also if the marking engine reaches the other engine, whose stamps then show the jump to the shard.
