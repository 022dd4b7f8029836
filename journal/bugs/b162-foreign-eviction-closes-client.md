# B162: another member's eviction made a failover close a connected Java client

**Found by** a tester, a model, with the script `foreign_eviction_closes_client`. The fix of S1 caused it.

**Symptom.** A client's first order at a gateway met a failover. The client closed although its id was never evicted, and cancel on disconnect removed its orders at other gateways.

**Cause.** `SessionOpened.evictionCount` counted the evictions of all members, since the session had opened.

**Fix.** The gateway keeps the event position of each member's latest eviction. It reports the count only to a session of that member which resumes at or before that position, and otherwise 0. A client that
has received later events was connected after the eviction. It has then either had its first response, or been told of the eviction.

**Tests.** `ClientEvictionTest.evictionOfAnotherMemberIsNotReported` and `evictionThatPrecedesTheResumePositionIsNotReported` fail without the fix.

**Script.** It passes.

**Cost.** 12 bytes in a snapshot for each member with an eviction. A client still closes if its first request is unanswered, and its own member lost clients after the last event position that it received.

**Rejected.** Reporting 0 for an id that the group knows. Cancel on disconnect registers an evicted id again, so a second lost connection would hide the eviction.
