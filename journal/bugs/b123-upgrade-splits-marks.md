# B123: an upgrade after a crash can leave the shards with different marks

**Found by** a tester, a model, with the script `upgrade_splits_marks`, after the fixes of B16 to B19.

**How it showed.** One shard had missed the trade that changed the lead when 0.3.0 was killed. After the upgrade the shards marked a month at 100 and at 107, until a minimum volume of lead trades or an anchor.

**Cause.** A trade of 0.3.0 does not say whether it was a lead trade, so each group decided by the lead that it knew, and ignored repetitions.

**Fix.** As in [B122](b122-stale-engine-claims-lead.md), only a contract's engine makes claims, and each contract keeps its own. A group's conversion is provisional. After its upgrade each engine sends its
trades again, and they replace the provisional ones in one step (`MarkFeedReader`). Shards relay no provisional trades.

**The same mistake elsewhere.** Each group counted the changes of limits from its own upgrade on, so a change in progress gave the groups different limit versions for the rest of the day. Shard 0 now
numbers each change, and one of an earlier release replaces the day's first limits.

**Tests.** In `MarkCalculatorTest`: `tradesOfThePreviousReleaseGiveTheSameMarksInAnyOrderOnceTheirEnginesHaveResentThem`, `resentTradesReplaceThoseOfThePreviousReleaseInOneStep` and
`limitsOfThePreviousReleaseGiveTheSameMarksBeforeAndAfterTheUpgrade`. The first replaces a test that required agreement without any message from the engines. The script passes.

**Cost.** One publication of all retained trades after an upgrade. Groups can differ until it arrives.
