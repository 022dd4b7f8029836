# B226: a quick reversal withholds money from a hedged member

**Found by** a tester, a model, with the script `reversal_withholds_from_hedger`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** Without a fault, trades at 96 and 100 in turn withheld 4,000 from a member whose profit never changed.

**Cause.** The fix of B150 counts each leg from its worst mark also for a reversal between two passes.

**Fix.** Between passes the shard keeps a `JointRange` of each product with a large move: the range of one contract, and that of each other contract's offset from it.
The gain is at most that of the current positions over this range, plus that of the recent fills. The smaller of this bound and that of B150 applies.
The marks are added at every large move, not only at a reversal, because a spread can be at its lowest while one leg has moved.
Undoing the fix of B150 was no option: a reversed loss in a backlog would be paid out.

**Tests.** `reversalBetweenTwoPassesWithholdsNothingFromASpread` and `reversalBetweenTwoPassesWithholdsTheGainOfTheUnhedgedLots` in `UnconfirmedGainsTest` failed before.
`hedgeAfterAReversalInOneBacklogConfirmsNoGain` and `reversalOfOneLegOfASpreadStaysUnconfirmed` check that no real gain is paid. The script passes.

**Cost.** One more loop over a product's contracts for each publication with trades, and a map update for each contract during a large move.

**Limit.** The result is still an upper bound. Fills of about the last 2 s count against the worst mark of the reversal, since their order is unknown.
Legs with different multipliers cancel only in part. After an outage each leg still counts from its worst mark.
