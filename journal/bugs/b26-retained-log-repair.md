# B26: a rebuilt or damaged replica refused events within the retention

**Found by** three testers, all models.

**Symptom.** After a disk replacement, a long outage or one damaged byte, the replica led again and answered a resume with a gap, although its peers had the
events. Damage in the latest segment stalled the resume for ever, without a message. A failover during a gap's snapshots repeated fills.

**Cause.** Replication restores only the latest snapshot and the log behind it, whereas a resume reads the older files of the local disk. The reader took damage
for the start or the end of the log. The Java client delivered a gap's snapshots one by one, and assumed that the next leader would repeat the gap.

**Fix.**

- `HistoryRepair` copies segments and snapshots from the peers, backward from the last missing entry, until the budget is full or neither peer has older ones. A copy must
  end in the index and term that the next segment names, so log matching proves it right. It runs at each start, and after a snapshot has replaced the log.
- A replica is not ready until that has finished, so disks that are replaced in turn pass the log on.
- Before a gap, and after 3 s without progress, a resume requests a pass that first verifies the files. Damage before the latest snapshot is replaced while the replica
  leads. Damage behind it stops the replica, and a peer serves the client.
- The client delivers a gap only once its last snapshot has arrived.

We rejected rebuilding from the oldest snapshot: the peer trims that one first, the replica would count toward no majority for eight times as long, and damage would stay.
Verifying all files at each start would read 17 GB on a full node, so damage in old files is found when a client needs them.

**Tests.** All five cases of `RebuiltReplicaEventTest` timed out before the fix. Three of them passed at first, because resting orders made the snapshots exceed the budget or
left the log too short; they now repeat their order ids, and count bytes. `RaftReplicationTest` interrupts a copy with a power loss, and `RaftSimulationTest` repairs under all faults.
`MemberClientTest.gapIsDeliveredOnlyWithAllOfItsSnapshots` covers the client.

**Scripts.** The testers' scripts `replication/rebuilt_leader_loses_events` (also `--outage` and `--damage`), `clients/rebuilt_replica_resume_gap` (also `--failover`) and
`design/damaged_log_stalls_resume` pass.

**Cost.** A rebuilt replica is ready only after it has copied up to `log_retention_kib`. A start with a dead peer can be ready 1 s later. A real gap is announced after one more
read of the retained log. There are two new messages, and files named `segment-copy-N`.
