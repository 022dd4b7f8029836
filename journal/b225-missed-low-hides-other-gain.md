# B225: the gain from a missed low replaces a fill's gain

**Found by** a tester, a model, with the script `missed_low_hides_other_gain`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** A member with a fill below the range of the missed marks withdrew 18,000 instead of 16,000.

**Cause.** The fix of B150 takes the larger of the two gains, and a fill beyond the range adds to the other.

**Open.** No fix was tried, for lack of time. A plain sum would grow with each reversal of B226. `UnconfirmedGainsTest.missedFallAddsToTheGainOfALaterFill` is expected to fail.
