# B524: a leader with a wrong clock refused every FIX Logon

After a step of 8 hours in a gateway leader's clock, each Logon failed the check of `SendingTime`, while all replicas were `ready`.

**Fix.** The probes between a group's replicas carry the wall time. A replica that is over 5 s from both peers for ten rounds, while those agree within 5 s, declines the leadership
and hands over. 5 s is what FIX's detection of an outage already requires. The rule holds for every role, because a leader's clock also orders the desk's history.
`tidemark_clock_skew_seconds` is the offset from the nearest peer, so only the wrong host raises the alert. `LeaderPlacementTest` names the bug, and failed before.

| Option that was dropped | Problem |
|---|---|
| Followers compare the entries' wall time with theirs | A follower that catches up sees old entries, and the leader learns nothing |
| Use the group's median as the log's wall time | The host's log, certificates and metrics stay wrong, and nobody is told |
| A skewed replica does not vote or campaign | The group can then lack a leader |

**Limits.** With one peer down, or three different clocks, only the alert fires. Two hosts with the same wrong clock outvote the right one.
