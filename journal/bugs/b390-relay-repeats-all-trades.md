# B390: shards sent all trades again every 0.8 s while an engine was stopped

**Found by** a tester, a model, as a lead after the fix of [B222](b222-engine-lacks-lead-trades.md). A test reproduced the repetition.

**How it showed.** Each shard sent each peer of the stopped engine all its windows in every round. By the tester's estimate, 170 busy contracts exceed the 8 MiB at which a channel is unresponsive.
A round that takes 1 s makes the gateways refuse orders for the healthy engine. That size was not run.

**Cause.** `MarkRelay` kept no state, because an engine ignores repetitions.

**Fix.** Channels lose nothing, so a shard sends an engine the trades of a contract again only after another message for that contract.

**Test.** `StaleGatewayMarkTest.shardRelaysTheTradesOfAStoppedEngineOnce`.

**Limit.** The first round still has all windows, and later ones have those of the contracts that have traded meanwhile on a third engine or across a partition. Anchors are always sent.
