# B255: without shard 0, a Java client could not use a new account or list its orders

**Found by** a tester, a model, with the script `new_account_needs_shard_zero`.

**Cause.** The client reloaded its directory only from shard 0, and asked only shard 0 for a member's gateways.

**Fix.** If shard 0 does not respond, the directory comes from a gateway's leader, and the lists ask all gateways. A name that is still unknown gives shard 0's error, since a gateway may lag.

**Tests.** `MemberClientTest.newAccountIsResolvedWhileTheShardIsStopped` and `ordersAreListedAtTheGatewaysWhileTheShardIsStopped` failed before. The script passes.

**Cost.** A paused shard still blocks the first use of a new name for several seconds, and each list for 3 s.
