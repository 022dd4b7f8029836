# B66: a failed replica stayed down, and full archive disks stopped a shard

**Found by** the developers, models, who had documented both.

**Symptom.** After a full disk, a failed sync or damage, a replica stayed down until an operator restarted its whole process, which looked healthy to systemd. The archive
disks of a shard fill up together, so the first failed write stopped all three replicas.

**Fix.**

- `ReplicaSupervisor` opens a failed replica again in its process, after 10 s and then at doubling intervals up to 160 s. It recovers as after a crash, in the background, so the loop's other
  replicas keep running. It ignores `--lost-node`, reads the current credentials, and refuses a directory that has been replaced, because the write-ahead log still has frames of the old one.
- A failed write of an archive segment is repeated every 5 s, while up to 16 segments wait in the replicated state.

We rejected ending the process: an entry that fails on all three replicas would then restart every group on every node, again and again.

**Tests.** `SharedNodeTest.failedReplicaRestartsInItsProcessOnceTheCauseIsGone` and `ArchiveTest.shardContinuesWhileAllArchiveDisksAreFull` fail without the fix.

**Limit.** Archive disks that stay full still stop the shard after 16 segments, as `ArchiveTest.fullArchiveDisksStopTheShardBeforeItsRecordsExhaustTheHeap` requires. The only other choices are to
delete days within the retention, or to exhaust the heap of every node. The shard now returns by itself once there is space.

**Cost.** Up to 64 MiB of records in the heap and in the snapshots of each shard replica while its archive disks are full.

**Why no fix exists.** Every fill must be kept on two disks for the retention, the disks have no space, and the heap is finite. So the shard must stop taking fills. Pausing its input instead of stopping
its replicas, as [B201](b201-pending-archive-segments.md) does, would end trading just the same, and `TidemarkReplicaNotReady` would not fire.
