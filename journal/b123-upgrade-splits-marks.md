# B123: an upgrade after a crash can leave the shards with different marks

**Found by** a tester, a model, with the script `upgrade_splits_marks`, after the fixes of B16 to B19.

**How it shows.** One shard had missed the trade that changed the lead when 0.3.0 was killed. After the upgrade the shards marked a month at 100 and at 107, until a minimum volume of lead trades or an anchor.

**Cause.** A trade of 0.3.0 does not say whether it was a lead trade, so each group decides by the lead that it knows. An upgrade after a settlement has no such trades.

**Open.** No fix was tried, for lack of time. Each engine could send its own trades again, replacing the groups' versions. `MarkCalculatorTest.tradesOfThePreviousReleaseGiveTheSameMarksInAnyOrder` is expected to fail.
