# B303: a host that missed a restore stopped the restored cluster when it returned

**Found by** a tester, a model, as a lead. It was reproduced on three hosts in network namespaces.

**How it showed.** A host was down during a restore, and a spare machine took its archive. Later the old host ran in its place, with the abandoned history. After three restarts
in that history, only the old host's replicas stopped, with `terms are linked`. After eight, its terms were the highest. A restored replica of every group then stopped with
`the leader has every committed entry`, and no shard responded any more. A host starts its node at boot, so this needs no command.

**Cause.** Both histories have one cluster id and reuse the same terms and indexes, so the nodes accepted each other.

**Fix.** The restore sets a new `peer_secret`, and the handshake refuses the old host. With the same trigger the cluster kept all deposits since the restore and took new ones.
The old host joined once its `nodes/` was deleted and it had the new secret.

**Rejected.** Detecting it in the nodes: a restored directory equals a stopped one, so only the operator knows of a restore. A new `cluster_id` would do, but every data directory is marked with the old one.

**Test.** `ReadmeTest.manualsRestoreWorksAfterTheOperatorsTokenWasReplaced` runs the manual's commands, and failed without the new one. `PeerHandshakeTest` covers the refusal.

**What is left.** Nothing enforces the step. An operator who copies the new secret to the old host without deleting its `nodes/` gets the same failure.

**Why there is no automatic fix, and no expected failure.** To the replicas, a restore that misses one is two disks of a group that lose committed entries at once, while the third keeps them.
That is outside the [fault model](../../docs/replication.md#fault-model), which allows one. The files are the same whether an operator meant it or two volumes were rolled back by mistake.
In the second case the third disk has the only copy of acknowledged orders, and stopping is right. So no test could expect the two to go on, unless something records the operator's intent,
and the new secret is that record. A `restore` command could write it, but would be a step too. A history id in every term would let two replicas refuse the third, but changes the log's
format and the elections, and would hide that loss. Neither was tried. The stop is also not certain: with equal terms and indexes, the nodes may not notice that their logs differ.
