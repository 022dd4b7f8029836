# B225: the gain from a missed low replaces a fill's gain

**Found by** a tester, a model, with the script `missed_low_hides_other_gain`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** A member with a fill below the range of the missed marks withdrew 18,000 instead of 16,000.

**Cause.** The fix of B150 takes the larger of the two gains, and a fill beyond the range adds to the other.

**Fix.** `MissedGains` also records the fills that increase a position. A lot gains from its entry to the worst missed mark, and from there to its exit or the current mark.
The result bounds the gain for every order of fills and marks, so it still replaces a smaller known gain. A plain sum of the two, rejected on paper, would grow with each reversal.

The same mistake was in the closes: one below the missed low offset the gain of a later one. `RecentFills` now keeps the lowest and the highest price, and no loss offsets a gain.
A first bound, the smaller of "all lots at the best price" and "all lots against the worst price", withheld 300 instead of 200 in the test of two closes.

**Tests.** `missedFallAddsToTheGainOfALaterFill` and `closeBelowAMissedFallDoesNotOffsetTheGainOfALaterClose` in `UnconfirmedGainsTest` failed before.
`RecentFillsTest` compares the bound with the sum over single fills. The script passes, as do those of B150 and B220.

**Cost.** A shard updates one record for every fill, not only for a close, and keeps up to four instead of two for each member and traded contract.
A fill beyond the range counts also if it preceded the missed mark, which withholds too much until a mark or the settlement.
