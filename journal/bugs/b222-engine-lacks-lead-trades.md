# B222: an engine that lacked the lead's trades kept its old marks current

**Found by** a tester, a model, with the script `engine_misses_lead_trades`, after the fixes of B122 to B124 and B150 to B152.

**How it showed.** The lead fell to 70 during a short partition of two engines, and its engine then stopped. Orders in the other month passed at the mark 100. So they did if that engine reached only the gateways.

**Cause.** An engine fetched trades only at a gateway's request, and never noticed a silent peer. If it reached nobody, it still responded to such a request after 1.5 s.

**Fix.** The channels already report a silent group every 0.8 s. For another engine of its products, an engine's leader now logs `EngineLost`, and `MarkSync` fetches the trades from the shards.
If no shard responds within 1 s, the engine tells the gateways to request all marks, and withholds its response until a shard or the peer has responded.

**A fix that failed.** I first let every periodic probe of a gateway start a round among the engines. It passed the tests below and the script's variant `stop`, but its messages in a healthy cluster changed two results of
`AllocationPolicyTest`: one bound failed, and the expected failure of B102 passed. The loss reports need no message while all engines run.

**Tests.** In `StaleGatewayMarkTest`: `engineGetsTheLastTradesOfAPeerThatHasStopped`, which was expected to fail, and `gatewayTakesNoOrderForAnEngineThatReachesNeitherItsPeerNorAShard`.
`engineTakesOrdersThroughoutTheOutageOfItsPeer` guards the availability. Their cluster now reports the loss of an engine, as the real channels do.

**Cost.** While an engine is stopped, each shard sends its peers the trades that affect their marks every 0.8 s. An engine that reaches neither that peer nor a shard gets no orders.

**Limits,** from the code and not run. The bound of 2 s holds only for a peer that is silent. One that has lost two replicas counts as lost after about 3 s, and a new leader of the fetching engine restarts the 0.8 s.
Trades that reached no shard cannot be fetched.

**A second fix.** An engine that still heard a peer, but whose own packets reached neither it nor a shard, noticed nothing and kept its old marks for any time: the peer skipped it, and the shards relayed nothing.
While no shard is responsive, each periodic probe of a gateway now starts a round among the engines. `gatewayTakesNoOrderForAnEngineThatOnlyHearsItsPeerAndTheShards` failed without that.

**A third fix.** That took up to about 4 s: the next probe of a shard, the channel's timeout, a gateway's probe and the round's timeout. An engine that starts to skip a peer now sends it one notice.
The peer then fetches the trades from the shards at once, and every 0.8 s while its response stays unacknowledged, as if the engine were silent.
`engineThatOnlyHearsItsPeerAndTheShardsTakesNoOrderAtAMarkOfTwoSeconds` was expected to fail, and `skippedEngineThatThenLosesTheShardsTakesNoOrderAtAMarkOfTwoSeconds` varies the time of the second fault.

**Its limit,** from the code: a peer that has lost two replicas still counts as lost only after about 3 s. Its trades after that loss do not commit, so only those that reached a shard and not this engine are late.

**Still open,** in the simulator's `LostPeerMarkTest`. Both tests are expected to fail, and `fallBindsWithinTwoSecondsIfThePeerLosesAllReplicas` passes without their triggers.

- `fallBindsWithinTwoSecondsIfThePeerLosesTwoReplicas` shows that limit. The gateway got the mark about 2.5 s after the trade.
- `fallBindsWithinTwoSecondsIfThePeerIsLostBeforeItsFirstMessage` was found while writing it. Channels are opened in advance only between different roles, so an engine does not monitor a peer with which it has exchanged no packet.
  If that peer stops after its first trade has reached only the shards, no loss is reported. The gateway accepted an order, and still had the old mark after 24 s. No fix was tried, and it was not run on real processes.
