# B270: a fill between a large move and its pass hid the lowest profit

**Found by** a developer, a model, who read the code. Tests reproduced it.

**How it showed.** A fall to 90 and a member's close at 100 reached a shard in one backlog. The gain of 100 a lot was withdrawable. If the fall then reversed, it was too whenever the response to a probe lay in between.

**Cause.** The shard valued the member only at passes. The close was measured against the mark before the fall, and the next pass saw a flat member. A range was recorded only at a reversal, and a probe could discard the recent fills before that.

**Fix.** Before a fill in a product with a large move or an anchor since the member's valuation, the shard values the member's positions in that product at the current marks. That is exact, because the shard knows the order.
Recording a range at every large move was rejected on paper: it would withhold money from each member that closed just before a fall.

**Tests.** `UnconfirmedGainsTest.closeAboveAFallInOneBacklogStaysUnconfirmed` and `closeBetweenAFallAndItsReversalStaysUnconfirmed`. `closeAtAFallInOneBacklogWithholdsNothing` guards the other direction.

**Cost.** Each fill compares two versions. Between a large move and the member's revaluation, it looks up the member's positions in the product.
