# B175: with trimmed logs, the audit passed archive files of another history

**Found by** a tester, a model, with the script `audit_ignores_archive_hash`.

**Cause.** The fix of [B75](b75-abandoned-archive-files.md) made the nodes check each file's hash, but the audit still compared files behind the retained log only with each other.

**Fix.** It checks the hash too, and counts a file with another one as damaged, as the nodes do.

**Test.** `ArchiveTest.auditDetectsFilesOfAnotherHistoryBehindTheRetainedLog` failed without the fix.
