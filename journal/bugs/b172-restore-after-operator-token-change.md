# B172: the documented restore failed after the operator's token was replaced

**Found by** a tester, a model, with the script `restore_fails_after_admin_token_change`.

**Cause.** Since the fix of [B44](b44-restore-revives-token.md) a restore repeats the revocations, but it kept the backup's `credentials.toml`. `cluster start` then presented a revoked token.

**Fix.** The steps copy that file too.

**Test.** `ReadmeTest.manualsRestoreWorksAfterTheOperatorsTokenWasReplaced` runs the manual's commands, and failed without the fix.
