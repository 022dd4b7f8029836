# B75 (S3): after a restore onto a kept archive volume, a replica served the abandoned day

- **Found by** a tester, a model, on 0.3.0. It confirms the suspect S3.
- **How it showed.** The archive volume stayed during a restore, and one host was down while the day was settled again. Once that host led, `desk transfers`
  listed a deposit of 999,999.00 that the restore had undone.
- **Cause.** A replica trusted a file by its name and its own checksums. It rewrites only the segments that it sees sealed before their checkpoint.
- **Fix.** The replicated state keeps a hash of each retained segment's records, and each file carries it (format 2). Queries, the scrubber and copies from peers
  compare the two. A file beyond the state's last segment is not counted.
- **Test.** `ArchiveTest.fileOfAnAbandonedHistoryIsReplaced` listed the abandoned fill before the fix.
- **Cost.** 8 bytes of state a segment, and one pass over a segment's 4 MiB when it is sealed. Segments that 0.3.0 had already stored have no hash, and are trusted as before.

## A mistake in the first fix

It looked the hash up when a peer's last chunk arrived, which can happen while a follower applies entries in the background. A tester, a model, once saw an intact copy
refused, and could not repeat it. The hash is now read when the transfer starts. No test shows that race.

## Rejected

Deleting the files beyond the local state's last segment at the start. With an empty log disk that deletes the whole archive, and after a plain restart the
state is behind its own files until the log is replayed.
