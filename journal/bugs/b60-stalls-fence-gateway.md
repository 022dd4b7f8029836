# B60: a shard counted its own stalls as a gateway's silence

**Found by** a tester, a model, with the script `stress/repeated_stalls_fence_gateway`.

**How it showed.** All processes stopped for 2.6 s and ran for 10 to 80 ms, repeatedly. A healthy gateway was fenced, and its 5,000 orders were cancelled.

**Cause.** Up to 2.5 s of each interval between two entries counted as silence, so four stalls were enough.

**Fix.** In the last 6 s of the timeout the shard applies an entry every 100 ms. An interval over 500 ms is then a stall, and counts as 50 ms. A fence takes about 120 stalls. Counting nothing would keep a shard on a very slow disk from ever fencing.

**Test.** `LostGatewayTest.repeatedStallsOfTheWholeClusterFenceNoGateway`. The script passes.

**Cost.** A shard whose every commit takes over 500 ms fences a lost gateway after a minute or more.
