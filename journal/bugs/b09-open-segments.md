# B9: retained segments exhausted the file descriptors

**Found by** a tester, a model, with 68 replicas on each of three nodes and the kernel's default limit of 4,096 open files.

**Symptom.** Plain trading stopped replicas on all nodes with `Too many open files`.

**Cause.** Each of a replica's 64 or more segments stayed open until it was trimmed, with a second descriptor for `O_DIRECT`.

**Fix.**

- A segment is closed once it is synced and has a successor. Reads open the file on demand, and keep one file open.
- The recovery of the write-ahead log had the same mistake: it held every segment that it wrote to. It now holds one for each replica.
- `FileDescriptorBudget` refuses a limit that is too low before the warm-up, and names the required one.

Other resources that 68 replicas share:

| Resource | Result |
|---|---|
| Sockets and HTTP threads, limited for each listener | Now bounded for each process, at two thirds of the limit on open files (B7) |
| Aligned buffers, one for each writing thread | Since B1 idle threads end, and only a full collection would have freed their buffers. They are now pooled |
| Threads for disk tasks | At most four for each directory, and none while idle |
| The lock for background syncs | See B59 |

**Tests.** `SegmentStoreTest.openFilesDoNotGrowWithTheSegments` had 68 files open before the fix, and has 4 at most. `RaftReplicationTest.restartOpensFewFilesAtOnce` covers the recovery, and
`FileDescriptorBudgetTest` the refusal. A first version closed read files in the background, and the first test showed 35 of them waiting.

**Script.** The tester's script `replication/segments_exhaust_file_descriptors` passes.

**Ruled out.** A tester suspected that `FileDescriptorBudget.getMaxConnectionCount` is unused. `MemoryBudget.createInputBudget` passes it to the `InputBudget`.

**Cost.** One `open` and one `close` on the event loop for each segment that is read from its file. A node with a hard limit of 1,024 now starts with 13 replicas at most.
