# B23: a token hash is reused or empty

Found by two testers, both models. With `--key` and an existing file, `replace-token` kept the leaked token, and `add-member` handed out another member's. The empty token's hash logged on.

**Cause.** Shard 0 and the credentials file checked only the format of a hash.

**Fix.** Shard 0 rejects a hash that any user has or had, and that of the empty token. A true repetition is answered by its key first. A replaced token is revoked in the registry. The file refuses the
empty token's hash, and cannot give a member's token to another user. A hash that 0.3.0 gave to two members is valid for neither. The command line reuses only a file that holds a generated token.

**Tests.** `TokenChangeTest.hashThatIsEmptyInUseOrRevokedIsRefused` and `fileCannotGiveAMembersTokenToAnOperator`. The tester's scripts `operator/token_file_reused_with_key`,
`design/shared_token_hash_switches_member` and `design/empty_token_authenticates` pass.

**Cost.** 67 bytes in each snapshot for each replaced token.
