# B8: a slow follower stopped log trimming on all replicas

**Found by** a tester, a model, who starved one node of CPU time under load.

**Symptom.** Healthy replicas with a budget of 16 MiB grew to 197 MiB in 70 s, until their disks were full. In a long overload followers lagged without bound.

**Cause.** The leader gave each snapshot to the standby, which is the slower follower, and replaced it only if it stopped syncing. A follower saves only once it has caught
up, and copied only snapshots that it had applied. Without a snapshot no replica trims.

**Fix.**

- `SnapshotAssignment` prefers a follower that does not lag, and moves the assignment after a quarter of the budget and 1 s.
- `SnapshotDeadline` depends on no peer: a replica with 1.5 budgets of log behind its latest snapshot saves its own after 2 s. A leader's host reads its state while the log continues, so a
  leader first ends its term, and names itself as the successor.
- A follower that lags copies snapshots ahead of its state. It trims like the others, and skips to the latest snapshot once its next entry is gone. Since B1 it is not ready meanwhile.

We rejected slowing the leader to its followers' applies: one stuck follower beside a dead one would stop the group, and a snapshot would stall it.

**Tests.** All five cases of `DiskBudgetTest` exceeded twice the budget before the fix. `RaftSimulationTest` has new runs with slow applies under all faults.

**Script.** The tester's script `replication/slow_follower_fills_disks` passes: healthy replicas peaked at 18 MiB.

**Cost.** While both followers lag, the group has one failover for each 1.5 budgets of log, which lasts as long as a snapshot. A follower that can neither apply nor copy a
snapshot can still fill its own disk, and then stops.

**A slow copy.** A tester, a model, suspected that a leader also ends its term when its followers are healthy, but its copy of a snapshot takes longer than 1.5 budgets of log and 2 s.
It does, because its log would otherwise outgrow the budget. The group does not wait for that snapshot: the leader hands over to a healthy follower.
In `DiskBudgetTest.slowSnapshotCopyCostsOnlyAHandover`, the longest commit takes 66 ms on disks that sync in 15 ms. Nothing was changed.
