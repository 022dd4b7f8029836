# B44, B77: a restore revives a revoked token

Found by two testers, both models. After a restore as documented, a token that `desk replace-token` had revoked was valid again (B44). On several hosts so was one that had been removed from the file (B77).

**Cause.** The desk's revocations were only in the logs, which a restore rolls back. The steps for several hosts did not copy the credentials file.

**Fix.** Nodes append every revocation to `revoked-tokens`, beside the credentials file, and revoke what it lists. The steps for one and for several hosts copy both files. Having nodes edit the credentials file
would need no new step, but could overwrite an operator's edit.

**Test.** `TokenRevocationTest.editAppliesOnceItsModeIsCorrectedAndARestoreRevivesNoToken`. The tester's script `operator/restore_revives_replaced_token` passes with the new step, which copies one more file.

**Cost.** A member whose token was replaced since the backup has none until the desk replaces it again.
