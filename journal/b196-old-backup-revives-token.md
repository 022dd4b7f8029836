# B196: a backup of 0.3.0 revived a token that 0.3.0 had replaced

A lead of a tester, a model, which a model reproduced with both releases: 0.3.0's desk sets a token, a backup is taken, the desk replaces the token, and the cluster is upgraded. After a restore
as documented, the first token got 200.

**Cause.** 0.3.0 keeps only a member's current hash, so the first one never reached `revoked-tokens` ([B44](b44-restore-revives-token.md)).

**Fix.** Shard 0 keeps the hashes that it inherits at the upgrade, with the time of that state's latest change, and its replicas append them to `revoked-tokens`. An inherited hash is revoked if the
file has another for its member with a later time. Without the time, a rollback, a replacement in 0.3.0 and a second upgrade would revoke the newest token.

**Tests.** `UpgradeTest.restoredBackupOfAnEarlierReleaseRevivesNoReplacedToken` and `RevocationFileTest`. The script with both releases now gives 401, and 200 for the newest token after such a rollback.

**Limits.** The other groups learn of this revocation from shard 0, so they accept the token until it has started. If this release never ran on the later data, nothing records the replacement.
`UpgradeTest.restoredGatewayRefusesAReplacedTokenBeforeShardZeroRuns` shows the first limit, and is expected to fail. Only shard 0 has the time that decides which hash is older. Refusing every inherited token until it runs
would also lock members out of the cancel-all after an ordinary upgrade.

With the revocation of replaced hashes removed, `RevocationFileTest.onlyLaterDataRevokesAnInheritedToken` and `restoredBackupOfAnEarlierReleaseRevivesNoReplacedToken` both failed.
