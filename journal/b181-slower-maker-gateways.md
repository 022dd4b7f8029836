# B181: the fix of B80 slowed the gateways of market makers

**Found by** a developer, a model, at full size: the default workload overloaded those gateways in 2 of 3 runs.

**Cause.** Not reproduced on a cluster. In the simulator, with commits of 12 ms, a third more of the makers' requests took a search than before [B80's closed form](b80-opening-order-undoes-spread.md), and each
search made more passes. A slow commit leaves slices short and reserves requested, and both ruled out an estimate. So an overload fed itself.

**Fix.**

- An estimate continues while the shard's grant of a reserve is pending.
- A large account's request that misses its estimate computes the need once instead of three times, if idle funds cover the result.
- The bound without credits is computed only on a [steep chain](b141-steep-chain-searches.md).
- A lookup in a row that holds most contracts searches only as many entries as the row lacks. The rows of opening lots are prefetched.

**Result.** `benchmarks/run state-machines --rounds 15`, beside the build before B80's closed form on an overloaded machine: a gateway's fastest round took 13.7 µs for an order against 13.9, and the median 18.1 against 17.0.
The profiles have 27,609 and 27,900 samples. That run also prefetched the held lots for each order, which cost more than it saved, and was removed without a new measurement.

At df911ab, none of three runs at full size overloaded, but their p99 was 38 to 54 ms, where 1ded96d had 11 to 25. So this is only partly fixed.

**Tests.** None of its own. `SteepChainTest` and `LargeHedgeTest` cover the changed paths.
