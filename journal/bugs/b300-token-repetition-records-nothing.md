# B300: a repeated token command exited with 0 and did not record its token

**Found by** a tester, a model, who read the fix of [B177](b177-repetition-records-revoked-token.md).

**How it showed.** The first `desk replace-token --data DIR --key K` ends with an unknown outcome. The repetition completes, and checks whether the token is still in force.
If that query got status 429, the command exited with 0, and `credentials.toml` kept the revoked token. The `--token-output` file was right.

**Cause.** `TokenCommand.isInForce` took every refusal for a replaced token.

**Fix.** Only status 401 means that. After any other failure the command exits with 1, and says which file was not updated and which key to repeat.

**Test.** `TokenRepetitionTest.failsIfTheTokenCannotBeChecked`, against a scripted node, failed without the fix. There is no cost.
