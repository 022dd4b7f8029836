# B222: an engine that lacks the lead's trades keeps its old marks current

**Found by** a tester, a model, with the script `engine_misses_lead_trades`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** The lead fell to 70 during a short partition of two engines, and its engine then stopped. Orders in the other month passed at the mark 100. So they do if that engine reaches only the gateways.

**Cause.** An engine fetches trades only at a gateway's request, and never notices a silent peer.

**Open.** No fix was tried, for lack of time. Engines could probe each other, and fetch from the shards. `StaleGatewayMarkTest.engineGetsTheLastTradesOfAPeerThatHasStopped` is expected to fail.
