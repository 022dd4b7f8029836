# B91: concurrent token commands lose entries of `credentials.toml`

Found by a tester, a model. Of 24 `desk add-member --data` commands, eight at a time, up to three tokens were missing from the file. Each command read and rewrote it without a lock.
They now hold a file lock meanwhile. `ApiSessionTest.concurrentAdditionsRecordEveryToken` shows it, and the tester's script `concurrent_add_member_loses_token` passes.
