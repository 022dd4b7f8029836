# B1: a lost completion stopped a follower's applies, and later its group

**Found by** two testers, both models, under plain load on busy cores (4 of 9 clusters).

**Symptom.** A follower acknowledged entries but applied none. It later got the leadership, and its group served nothing.

**Cause.** `TaskRunner` kept finished tasks in a single-producer queue, but a thread pool runs the applies. The loop took an element before
its producer had stored the tail, and the next thread wrote the same slot again. Nothing noticed the hang either: only a backlog above 4 MiB made a replica unfit to lead.

**Fix.**

- `TaskRunner` runs its tasks on any executor, one at a time and in order, with multi-producer queues. `FileDisk` has no special case for applies, and
  `close` waits for a running one again. Its threads now end after 10 s without work.
- `ApplyLag` measures how long an entry that the group has committed waits for its apply, whatever the cause. From 0.5 s the replica gets no handover, and hands over
  if it wins an election. From 2 s it is not ready, and an established leader hands over too.

A replica that does not apply must still be able to win an election: with the longest log, it is the only one that can. It then passes the log on.

The project's one other single-producer queue, in `HistoryMerge`, has one producer, and its consumer never polls beyond the stored tail. The two ring buffers are multi-producer.

**Tests.** `FileDiskTest.appliesOnAlternatingThreadsLoseNoCompletion` lost the 11,056th completion before the fix. `closeWaitsForRunningApply`, six
cases of `ApplyLagTest` and `ReadinessTest` show the rest.

**Scripts.** The testers' two scripts pause a thread inside the replaced queue, so they no longer apply. `clients/preempted_apply_hangs_group --load-only` needs no debugger.

**Cost.** A background task allocates about 70 bytes of queue nodes. A follower whose snapshot takes over 2 s is not ready meanwhile.
