# B370: one client's gap deposed each gateway leader in turn

**Found by** a tester, a model, in the fix of [B343](b343-resume-exhausts-heap.md), with the script `gap_deposes_leaders`.

**Symptom.** On a half-full heap with 1.8 million positions, a resume raised the term by up to 29, other members' orders took up to 7.6 s, and their orders with cancel on disconnect were cancelled.

**Cause.** Without room for a replay, the leader encodes the gap on its event loop. It first copied the positions of the whole gateway, and then discarded the result to start a repair of the log, which only a replay can use.

**Fix.** The gap is encoded once, directly from the gateway's positions, through one scratch buffer.

**Test.** `EventStreamTest.gapOnTheEventLoopIsEncodedOnce` failed before. Only the script covers the copy. It passes at 1,100 and 1,000 MiB, and the gap arrives.

**Limit.** The heap check's full collection, at most one a minute on each node, took 220 ms, and can cause an election. Without it, garbage in the old generation would turn replays into gaps.
