# B264: an upgrade cancelled funded orders as `credit_unavailable`

**Found by** a tester, a model, in a clean upgrade from each release.

**Symptom.** A hedged account's resting order needed a reserve that the earlier release had not frozen, and that exceeded the gateway's slice. It was cancelled although its member had the funds.

**Cause.** The gateway claimed the reserve in its first entry, with the ordinary timeout, while the shard had no leader or stale feeds.

**Fix.** The claims of that first review wait for up to 120 s. A denial still cancels at once.

**Test.** `UpgradedOrderTest.reserveOfAnUpgradedOrderWaitsForTheStartOfItsShard`. **Script.** The tester's `upgrade_cancels_funded_orders` passes.

**Cost.** Until the shard responds, such an order can trade without its reserve, as it could under the earlier release.
