# B3: a replaced host's outdated retention deleted archived days

- **Found by** a tester, a model, with `operator/host_replacement_deletes_archive`.
- **How it showed.** `archive_retention_days` was raised from 30 to 365 on all hosts. A host was replaced with the bundle of `cluster init`,
  took the shard's leadership back, and days 1 to 6 were deleted on all three replicas.
- **Cause.** `Archiver` logged the leader's own value.
- **Fix.** Each follower reports its value to the leader once a second, and the largest of the three applies (`RetentionAgreement`). The manual's
  steps now copy `cluster.toml` from a running host.
- **Tests.** `ArchiveTest.lowerRetentionAppliesOnlyOnceEveryReplicaHasIt` failed before the fix (first day 4 instead of 1).
  `daysExpireWhileOneReplicaStaysDown` guards the other direction.
- **Cost.** A lower retention applies only when every host has it. With one replica down, days expire 10 minutes after an election at the earliest.

## A second case

A tester, a model, read that `Archiver.poll` restarted the 10 minutes only once the archive had started. A node that waited that long for its first entry, as in an upgrade,
and then led, decided on two values at once. The time now restarts in every poll of a replica that does not lead.
`ArchiveTest.leaderThatHasWaitedForItsFirstEntryStillWaitsForTheThirdRetention` failed before (first day 3 instead of 1).

## Rejected

- Requiring all three values at all times: a replica that stays down would let the other two fill their disks.
- A replicated setting with its own desk command: a feature.
- The first version kept the peers' values across terms, and counted the 10 minutes from the start of the process. A long-running follower that
  was elected would then have decided on the first report alone.
