# B372: a gap that exceeded the budget for connections was never delivered

**Found by** a tester, a model, with the script `gap_exceeds_connection_budget`.

**Symptom.** With 35 MB of account snapshots and a heap near the minimum, the leader closed the resuming client's connection every 2 s, and each attempt stalled the gateway.

**Cause.** A gap is indivisible, and all of it was charged to the connection, which can hold at most three quarters of a budget of 24 MiB.

**Fix.** One such chunk of each gateway at a time is not charged. One for each user was [too many](b451-uncharged-gaps-exhaust-heap.md).

**Test.** `EventStreamTest.oversizeChunkIsNotChargedToItsConnection` failed before. The script passes.

**Cost.** The budget does not cover that chunk. It takes about 22 bytes for each position that its user may read, until it is sent.
