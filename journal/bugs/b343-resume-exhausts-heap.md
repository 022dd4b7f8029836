# B343: one client's resume stopped two nodes with `OutOfMemoryError`

**Found by** a tester, a model, in the fix of [B58](b58-memory-budget.md), with the script `resume_near_minimum_heap`.

**Symptom.** 90,000 accounts had opened 1.8 million positions in a heap of 920 MiB. A client that had been paused continued, and each leader in turn ran out of memory.

**Cause.** The budget sizes a gateway's copy by the opening positions, but the replay loads the current ones.

**Fix.** Before a gateway's first reader gets a copy, `ReplayerHeapCheck` compares the free heap with a gateway's share of the used heap. If that fails even after a full collection, the readers get a gap and the current state.

**Test.** `EventDeliveryTest.heapThatHasFilledSinceTheStartGivesAGapInsteadOfACopy` covers the choice of the gap. Only the script covers the measurement, and it passes.

**Cost.** On a nearly full heap, a resume causes at most one full collection a minute. A node with one gateway whose live objects take half of the heap gives a gap, even if the copy would fit.

**Limit.** The share is an average, so it is too low for a gateway that is far larger than the node's others.
