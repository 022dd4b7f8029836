# B115: a late fill of 0.3.0 left funds withheld

**Found by** a tester, a model, in the fix of [B2](b02-reserve-lent-before-fill.md), across an upgrade.

**Cause.** A fill of 0.3.0 added an account's other side, but sent none of its unsent acknowledgements. The shard did not recompute at such a report either.

**Fix.** Such a fill is acknowledged with no lots, and its report makes the shard recompute.

**Test.** `CloseTest.fillOfAnEarlierReleaseThatAddsTheOtherSideSendsTheUnsentAcknowledgements`, for the gateway's part. **Cost.** None.
