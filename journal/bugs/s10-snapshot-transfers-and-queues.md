# S10: slow snapshot transfers, recycled segments and two queues

**Found by** a tester, a model, who read the code. Another showed the first on real processes. All four leads were real.

| Symptom | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| A follower's transfer restarted for ever | After any timeout it switched to the source's newest snapshot | It continues, and the source ends the transfer of a deleted file with an empty chunk | `RaftReplicationTest.interruptedTransferContinuesWhenItsSourceHasANewerSnapshot` |
| Behind a round trip of 100 ms, an empty disk was never rebuilt under load | One chunk of 64 KiB for each round trip took longer than a whole budget of log | A request asks for up to 16 chunks, by the measured round trip | `RaftReplicationTest.wipedReplicaCatchesUpBehindALongRoundTrip` |
| A lowered `log_retention_kib` was exceeded for good | A recycled file kept its size | A file above 1.5 segments is deleted instead | `RaftReplicationTest.loweredBudgetShrinksTheSegments` |
| A message waited in a loop's inbox until the next wake-up | A read that consumed only the ring's padding ended the drain | The drain ends when the read position stands still | `MessageRouterTest.oneDrainDeliversAMessageThatWrapsAroundTheInbox` |

Deleting over 1,024 snapshots at once broke the bound of `TaskRunner`. Its queues have had no bound since B1, and `FileDiskTest.thousandsOfTasksMayBePending` keeps it so.

**Script.** The tester's script `slow_snapshot_fetch` passes.

**Limit.** A link that needs longer for one snapshot than the group needs to log a whole budget still cannot rebuild a replica under that load, because the leader keeps its own
budget (B8). The follower now logs that, and names the setting.
