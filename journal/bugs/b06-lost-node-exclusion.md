# B6: after `--lost-node`, the lost disk and one old copy lost committed entries

**Found by** the model check, whose `recovery/without-one-obsolete-disk` kept the counterexample. The manual called it unavoidable.

**Symptom.** B and C exclude A. C is declared lost, and A and B commit. B returns with a copy of its disk from the exclusion, and C with its own disk. They resume
without A, and overwrite the commits. Starting C before the survivors were ready had the same effect with an empty disk at B.

**Cause.** The declaration ended the exclusion on two disks, while C's disk still held it as active.

**Fix.** The declaration has no effect while the latest record of the two survivors excludes one of them, pending or active. The replica logs why, and waits for the third.
So no exclusion ends without both of its holders. This is the first of the two safe rules in [log-recovery.md](../log-recovery.md). The other, to trust an
exclusion only on a replica that has kept running, would have stopped every group whose two remaining replicas restart together.

**Model.** It lost two assumptions: that no survivor is restored to the lost disk's record, and that the lost node stays stopped until the survivors are ready.

| Check | States | Result |
|---|---:|---|
| `recovery/lost-node` | 145,723 | Holds |
| `recovery/lost-node-large` | 4,107,749 | Holds |
| `recovery/both-survivors-large` | 8,718,400 | Holds |
| `recovery/without-refuse-declaration` | | Loses a committed entry in 10 steps |

Two checks of a removed rule are gone. `without-record-declaration` covered the record with which a declaration ended an exclusion, and that record no longer exists.
`without-confirm-active-record` now holds, in 139,772 states: the rule that two stopped disks must both hold an active record has no counterexample. It stays for the disks of 0.3.0 that were declared lost, and two
scripted tests build that state. Such a disk must still return empty, or while both survivors run.

We also tried to drop the assertion that the lost node has stopped. With it still running behind a partition, and a further lost disk, the model loses an entry in 11 steps, so that assertion stays.

**Tests.** `RaftExclusionTest.lostDiskAndCopyOfASurvivorLoseNoEntry` failed with "a committed entry never changes". `operatorCanDeclarePartnerLost` encoded the old
rule, and became `partnerOfAnExclusionIsReplacedInsteadOfDeclaredLost`.

**Cost.** If one replica is away for over 5 s, and a second is lost before the first is readmitted, `--lost-node` no longer restarts that group. The operator
must start the lost node, for which an empty disk on a surviving host is enough. That narrows the promise that the option restarts any two intact survivors, in favour of losing nothing.
