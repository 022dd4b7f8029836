# B196: a backup of 0.3.0 revived a token that 0.3.0 had replaced

A lead of a tester, a model, which a model reproduced with both releases: 0.3.0's desk sets a token, a backup is taken, the desk replaces the token, and the cluster is upgraded. After a restore
as documented, the first token got 200.

**Cause.** 0.3.0 keeps only a member's current hash, so the first one never reached `revoked-tokens` ([B44](b44-restore-revives-token.md)).

**Fix.** Shard 0 keeps the hashes that it inherits at the upgrade, with the time of that state's latest change, and its replicas append them to `revoked-tokens`. An inherited hash is revoked if the
file has another for its member with a later time. Without the time, a rollback, a replacement in 0.3.0 and a second upgrade would revoke the newest token.

**Tests.** `UpgradeTest.restoredBackupOfAnEarlierReleaseRevivesNoReplacedToken` and `RevocationFileTest`. The script with both releases now gives 401, and 200 for the newest token after such a rollback.

With the revocation of replaced hashes removed, `RevocationFileTest.onlyLaterDataRevokesAnInheritedToken` and `restoredBackupOfAnEarlierReleaseRevivesNoReplacedToken` both failed.

## Before shard 0 runs

The other groups learned of this revocation from shard 0, and accepted the token until it had started. Only shard 0 has the time that decides which hash is older. Refusing every inherited token until it runs
would also lock members out of the cancel-all after an ordinary upgrade.

**Fix.** Every group now notes which hashes it has inherited. A replica refuses one while the latest line of its member in `revoked-tokens` has another, and reads the file again each second. Shard 0 ends that either way: it revokes
the hash, or records it with a later time.

**Test.** `UpgradeTest.restoredGatewayRefusesAReplacedTokenBeforeShardZeroRuns` was expected to fail. It now expects `LIMIT_EXCEEDED` instead of `AUTHENTICATION_FAILED`, because the gateway cannot know yet, and also checks that a later line ends the refusal.

**Cost.** After a rollback to 0.3.0, a replacement there and a second upgrade, the new token is refused until 1 s after shard 0 has started. On a host that had a replica of shard 0 only at the first upgrade, it is refused until the desk replaces it again.

## What is left

- Only the hosts of shard 0's replicas have those lines. Any other host accepts the token until shard 0 has started. Its own file and data are the same whether or not 0.3.0 replaced the token later.
- If this release never ran on the later data, no fix is possible. The restore's inputs are the backup and the credentials files, and 0.3.0's `desk replace-token` changes none of them. So they are the same bytes
  with and without the replacement, and the token must be accepted in one case and refused in the other.
