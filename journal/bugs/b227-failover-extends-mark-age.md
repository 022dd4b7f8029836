# B227: a failover of a gateway that was cut off from an engine extended the age of its marks

**Found by** a tester, a model, with the script `failover_extends_mark_age`, after the fixes of B122 to B124 and B150 to B152.

**How it showed.** Orders passed at a mark of up to 2.8 s instead of 2 s. Repeated changes of leader extended that without a limit.

**Cause.** The new leader restarts the channel's timeout, and `MarkProbes` did not track an unacknowledged periodic probe.

**Fix.** `MarkProbes` records when the last acknowledged probe was sent, from the channel's replicated positions. After a change of leader, marks expire 1.9 s after that time, including the time that the log omits,
unless a probe of the new leader is acknowledged first. The gateway then requests all marks.

**Tests.** `StaleGatewayMarkTest.leaderChangesDoNotExtendTheAgeOfTheMarks` failed with an accept. `acknowledgedProbesKeepTheMarksCurrentAcrossLeaderChanges` guards the availability.

**Cost.** If an engine is silent or behind across a gateway's failover, its orders get `engine_unavailable` up to 1 s sooner. The check of an order reads one more array element.
