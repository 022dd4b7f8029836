# B157: a new spread's credit was lent before the gateway had the spread

**Found by** a tester, a model, with one engine paused.

**Symptom.** While `add-spread` was in progress, a member spent the spread's credit and closed one leg for nothing: a requirement of 25,000 on an equity of 20,000.

**Cause.** An addition reaches the shards first and the gateways last. The shard freed the margin that the gateway still counted as collected, as in [B13](b13-unreported-hedge.md), but by its terms instead of its fills.

**Fix.** Each gateway tells the shards how many spreads it has (`SpreadCount`). Until then they withhold the credit of its accounts, which counts as frozen. When the last addition in progress completes, shard 0 announces the count for lost gateways too.

Keeping the old requirement in the figures meanwhile would also work, but the audit and the reports would then need to know of the delay.

**Test.** `NewSpreadTest`. **Script.** The tester's `pending_spread_frees_margin` passes.

**Cost.** While such a command is in progress, `available` includes credit that is not usable yet, and a revaluation computes each account with both sides twice.
