# B950: a replica of shard 0 that started from a snapshot could diverge after a move

Shard 0 switched an account at the end of an entry, after it had published its members' figures. The member's mark as changed is in no snapshot,
so a replica that started from exactly that entry skipped the update, and sent a warning at another time. The simulator's snapshot check found it
(seed 36317, with batches of 2 accounts).

Moves now advance before the figures are published.

Seed 42 found the same bug as a missing sweep (B981). The shard therefore also publishes again after it has started any rollout, and a snapshot checks that no member is left marked.

Seed 3012 at 440569e8 ("collected and pending margin are 703200 instead of 623400") had the same cause: the audit compared the pool in the entry of the move.
With only the second publication added to that commit, the seed passes. `AccountMoveTest.moveEntryPublishesTheCreditOfAnUnconfirmedHedge` scripts it, and reports 800 instead of 0 without the fixes of B950 and B981.
