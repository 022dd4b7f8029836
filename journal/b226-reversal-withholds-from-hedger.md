# B226: a quick reversal withholds money from a hedged member

**Found by** a tester, a model, with the script `reversal_withholds_from_hedger`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** Without a fault, trades at 96 and 100 in turn withheld 4,000 from a member whose profit never changed.

**Cause.** The fix of B150 counts each leg from its worst mark also for a reversal between two passes.

**Open.** No fix was tried, for lack of time. That fix stays, because without it a reversed loss in a backlog is paid out. `UnconfirmedGainsTest.reversalBetweenTwoPassesWithholdsNothingFromASpread` is expected to fail.
