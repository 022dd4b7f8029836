# B76: a settlement moved money at a price that nobody gave

**Found by** a tester, a model, with the script `settlement_misses_unpriced_position`.

**How it showed.** A contract had no row and no positions. Its first trade came between the shards' review and the close, and it was settled at its mark without `--allow-missing-prices`.

**Cause.** Only the shards reviewed the prices, at the positions that they had heard of, and the engines matched on.

**Fix.** The probe names the contracts without a price to the engines. An engine objects if one has an open interest, and matches none of them until the close or the rejection.

**Tests.** `SettlementGuardTest.fillThatNoShardHasSeenNeedsAPriceToo` and `contractWithoutAPriceDoesNotTradeBetweenTheProbeAndItsOutcome`. The script's trade is now refused, so a copy
accepts either a rejected settlement or no position.

**Cost.** Orders in those contracts get `halted` for the length of the probe, at most 3 s, also if the settlement is then rejected.
