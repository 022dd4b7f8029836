# B140: a replica that restarted in its process reused segment names, and lost its log

- **Found by** a tester, a model, in the fix of [B66](b66-replica-restart.md). It was never released.
- **How it showed.** Each replica of a group in turn stopped on a write error, lost its segment files, and was rebuilt in its process. After the next clean stop, all three had lost committed entries.
- **Cause.** The write-ahead log copies every frame of its generation to the segment of that name. The rebuilt replica numbered its segments from 0 again, in the same generation.
- **Fix.** The process remembers the last segment for which a stopped replica wrote frames. If the directory has no segment from that one on, the replica waits for a restart of the
  node, which starts a new generation. That also covers an older copy of the directory.
- **Test.** `SharedNodeTest.replicaThatHasLostItsSegmentsRestartsOnlyWithItsProcess` failed before the fix.
- **Cost.** Such a replica needs an operator, as one with a replaced directory already did.
