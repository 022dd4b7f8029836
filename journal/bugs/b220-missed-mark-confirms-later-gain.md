# B220: a mark that a shard had missed confirmed a later gain

**Found by** a tester, a model, with the script `mark_during_outage_confirms_later_gain`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** During a shard's pause an operator marked 70, and a member then closed at 100. It withdrew 5,000 instead of 2,000.

**Cause.** An engine skips anchors and not fills, so the anchor arrived behind the close.

**Fix.** An anchor that arrives with missed marks confirms nothing for a member with a fill in the product since its last confirmation. The operator repeats the mark.

**Test.** `UnconfirmedGainsTest.markThatASkippedShardMissedConfirmsNoLaterClose`.

**Limit.** An anchor and later fills in one backlog of under 1 s, without a skip, were [B271](b271-mark-confirms-fill-in-backlog.md).
