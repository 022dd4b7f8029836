# B177: repeating an earlier token command put its revoked token into `credentials.toml`

**Found by** a tester, a model, with the script `repeated_replace_token_records_revoked_token`.

**Cause.** The command recorded its token after any completion, also that of a repetition under `--key`.

**Fix.** A repetition records the token only if the cluster still accepts it. It cannot simply record nothing, because the first attempt may have ended with an unknown outcome.

**Test.** `RiskDeskApiTest.repetitionOfAnEarlierTokenCommandKeepsTheCurrentTokenInTheCredentials` failed without the fix.
