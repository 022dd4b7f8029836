# S13: outages that were seen once each, without logs

**Found by** testers, all models, on a busy machine.

**Result.** Not reproduced as such, and not ruled out. Without logs no cause can be proven. These bugs produce the same symptoms:

| Observation | Candidate |
|---|---|
| A replica was not ready 240 s after all nodes were killed twice | B1: a lost completion stopped a follower's applies for good. S10: a snapshot transfer restarted for ever |
| A group was down for over 10 s after a follower's restart, 7 s after the third replica died | B1. Also by design: a restart before the exclusion is active waits for the dead replica, and a starved leader counts the 5 s in heartbeats, so it excludes later |
| A gateway was fenced with one of three nodes down | B1: a hung replica led the gateway. B60: a shard counted its own stalls as silence |
| No cancel for 90 s in a shortfall | B1, at the gateway or the shard |

Since B1, a replica that stops applying for any reason is not ready after 2 s and loses the leadership, so a recurrence would show in `/ready` and in the log of handovers.

**What was run.** `clients/preempted_apply_hangs_group --load-only` loaded three clusters without a hang. A tester then ran `history/check_history` with all faults, and two starved nodes with
two kills, on the fixed build, and found no violation.

**Not tried.** Packet loss and link delay: the test machine's kernel has no `netem`.
