# B273: a late response to a probe discarded fills that followed a missed low

**Found by** a developer, a model, who read the code. A test reproduced it.

**How it showed.** One engine's link to a shard was broken for 0.5 s, in which the lead fell to 90 and returned. A member then closed another month on another engine, and that gain was withdrawable.

**Cause.** The backlog began with the response to a probe. It confirmed the marks up to the time of the probe, but the shard discarded all recent fills up to its arrival.

**Fix.** Recent fills expire only once the last of them precedes the confirmed time. A second generation lets those of a continuous trader expire too.

**A fix that failed.** Ignoring responses that are over 250 ms late. A test with a response of 216 ms still lost the close.

**Tests.** `UnconfirmedGainsTest.closeOnAnotherEngineAfterAReversalInABacklogStaysUnconfirmed`, and `earlierClosesOfAContinuousTraderExpire` for the other direction.

**Cost.** For a member with a fill during a probe's round trip, a missed mark counts against up to one more second of its fills.
