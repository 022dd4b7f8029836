# B59: an election waited behind the checkpoints of its node

**Found by** a tester, a model, with 68 replicas on each node and syncs of 20 ms.

**Symptom.** Failovers took 2.4 to 2.9 s, against the documented 1.41 s.

**Cause.** The term's sync bypasses the node's lock for background syncs, but it shared a queue with its replica's checkpoint, which waits for that lock.

**Fix.** Terms have a queue of their own. Nothing relied on the order of the two: entries become durable in the write-ahead log, independently of both.

**Test.** `FileDiskTest.termIsSyncedWhileACheckpointWaitsForTheSyncLock` timed out before the fix.

**Script.** The tester's script `replication/election_waits_for_checkpoints` passes: the slowest gateway responded after 0.54 s.

**Cost.** One more thread for each replica, for 10 s after a change of term.
