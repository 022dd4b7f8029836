# B150: a shard that missed a fall and its reversal paid out the reversed loss

**Found by** a tester, a model, with the script `outage_hides_lowest_profit`.

**How it showed.** During 5 s of a shard's outage, two members traded a contract to 70 and back to 100. A holder of 10 lots then withdrew 4,000 instead of 1,000.

**Cause.** An engine skips an unresponsive shard, and later sends only the trades that still affect a mark. The shard also values members only at its passes, so it missed a low within a backlog too.

**Fix.** While an engine skips a shard, it records the range of every mark of its changed products, including other engines' contracts (`SkippedRanges`). The shard adds each large move that reverses
before a pass (`MissedMarks`). At a member's next revaluation, the unconfirmed gain is at least what each held lot, and each lot closed since the feeds were last confirmed, gained from the worst mark of the range.

| Option, compared on paper | Outcome |
|---|---|
| Skip no shard | The channel fills, and the engine then cancels orders |
| Send each large move in order with the fills | Misses a close on another engine, and a slow fall |
| Count only the lots that are still held | A member closes after the reversal, and withdraws |
| **The range, with held and closed lots** | Bounded. B220, B225 and B226 were its gaps |

**Tests.** The cases of `UnconfirmedGainsTest` with a skipped shard or a backlog. The script passes in its three variants.

**Cost.** After such an outage, both legs of a spread and each round trip count from the worst mark, until an operator's mark or the settlement. A shard looks up the member's net position for each fill,
and sums the fills that reduce it.

**Limit.** A move of less than a quarter of the lot margin that reverses between two passes is not seen, as without a fault.
