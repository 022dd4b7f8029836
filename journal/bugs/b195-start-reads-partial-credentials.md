# B195: a start during an edit of the credentials file revoked tokens

A lead of a tester, a model, about a replica's restart in its process. That restart already refused a file that had just changed. A model then showed the same mistake at the start of a process:
while a script wrote the file in parts, the nodes started, and the read-only user's token got 401 for good.

**Cause.** A missing hash is a permanent revocation, and only the reload and the restart waited for a stable file.

**Fix.** The start uses the restart's function, which now waits until the file has been unchanged for 1 s, up to 30 times.

**Test.** `CredentialsReloaderTest.startWaitsForTheRestOfAPartlyWrittenFile`. It fails when the file is read at once. The script now gives 200.

**Cost.** A start within 1 s of an edit waits for the rest of that second.

The same tester asked whether a connection's eviction by the input budget cancels its cancel-on-disconnect orders. By the code it does, as documented for any end of a session: the binary
and the FIX eviction take the path of a closed socket. That is no bug.
