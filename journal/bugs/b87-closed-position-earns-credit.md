# B87: a closed position still earned hedge credit

**Found by** a tester, a model, with one broken link.

**Symptom.** A requirement of 22,000 on an equity of 13,000.

**Cause.** The shard netted new shorts against longs whose closing fill was still in another channel.

**Fix.** That of [B2](b02-reserve-lent-before-fill.md): the shard withholds what the requirement of the gateway's positions exceeds its own by.

**Tests.** `DelayedChannelPropertyTest`, and `CloseFundingTest.releasedMarginThatPaysALossIsNotLentBeforeTheShardHasTheFill`. The tester's script `closed_position_hedges_new_orders` passes.
