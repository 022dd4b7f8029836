# B21: a revoked operator withdraws money

Found by two testers, both models. An operator was removed from the credentials file on two hosts, and withdrew through the third, which led the shard. In another run the
edited file first had mode 644, and `chmod 600` did not apply it.

**Cause.** Only a leader submitted its own edits, and only to its own group. The reloader recorded the modification time before it had read the file, and `chmod` does not change that time.

**Fix.** Every replica sends its edits to its leader until the registry has them. A group passes a new revocation on: gateways and engines to all shards, and shards to all gateways and engines.
So it also reaches groups without a replica on the edited host. The reloader repeats a failed attempt, compares inode, size and change time, and has a thread of its own.

**Tests.** `TokenChangeTest.revocationInOneFollowersFileReachesEveryReplicaOfEveryGroup`, `TokenRevocationTest.editAppliesOnceItsModeIsCorrectedAndARestoreRevivesNoToken`.
The tester's scripts `clients/revocation_misses_outdated_leader` and `operator/revocation_ignored_after_chmod` pass.

**Cost.** 512 messages for each revocation at full size. A mistaken edit on one host now revokes everywhere.

**What remains.** A group that is cut off from the edited host and from every shard cannot learn of the edit. Refusing every token there would stop all cancels whenever the ledger is down.
