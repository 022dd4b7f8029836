# B294: gateways that shared a copy reloaded a snapshot for each chunk

**Found by** a tester, a model, as a lead in the fix of [B58](b58-memory-budget.md). A model reproduced it on real nodes.

**Symptom.** Two members resumed 1.2 million events back, at two gateways of one node. That took 4.1 s, against 0.4 s with 0.3.0. A resuming session takes no request, so its cancels waited as long.

**Cause.** The gateways took turns after each chunk, and each turn replayed the log from the previous snapshot.

**Fix.** A copy is not evicted within 1 s of its first chunk, unless its readers have finished. The same resumes took 1.3 and 1.4 s, when a single one took 0.7 s.

**Test.** `ReplayerCacheTest.ownerKeepsItsReplayerBetweenTheChunksOfItsTurn` fails without the fix.

**Cost.** A short resume can wait 1 s for each turn of another gateway.

**Limit.** As in 0.3.0, readers at different positions of one gateway restart its copy. Four of them took eight times as long as one, and got every event.
