# S4: marks were computed with the next day's prices and limits

**Suspected by** a model that read the code. **Reproduced and fixed.**

**How it showed.** One shard missed a settlement's prices, so the engines kept matching. The other shard already had the new limits, and marked a trade at 90 at 95, while
the gateways had 90.

**Cause.** The marks used the reference data, which a shard replaces before the engines close.

**Fix.** `MarkTerms` keeps the day's settlement prices, limits and expiries. An engine replaces them at its close, and a shard at the last engine's.

**Test.** `MarkStabilityTest.tradesBeforeTheCloseAreMarkedWithTodaysPricesAndLimits`.
