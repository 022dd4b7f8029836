# B250: a stalled archive volume blocked the kill switch and a member's queries

**Found by** a tester, a model, with the script `archive_reads_block_kill_switch`. 0.3.0 has it too.

**Symptom.** While shard 0's archive did not respond, 16 archive queries made the same operator's kill switch and halt time out. One blocked all queries of a member.

**Cause.** A read of the archive has no timeout, and held one of the connection's 16 calls and the member's one query. At those limits the node stops reading the connection.

**Fix.** A call releases both when it turns to the archive, and counts against a limit for each user instead. Beyond that it gets `RETRY`, so no frame waits for a file.

**Rejected.** A timeout for reads would still delay the kill switch, and could fail every read of a slow volume.

**Test.** `StalledArchiveTest` fails without the fix. The script passes.

**Cost.** A member's parallel archive queries are repeated by the client every 10 ms, instead of waiting in their sockets.
