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

## Second fix

**Cause.** Counters in the nodes showed it at full size. After any stall, a maker's slice is short for a round trip. Each of its requests then missed its estimate and took a search of 250 µs, which ended the estimate, so the next
one needed the slack again. That took up to 3 cores of a node, delayed the refill, and kept the slice short. My first guess, a slower shard, was wrong: its CPU time is within 8% of 0.3.0's, in fewer entries.

**Fix.** An account has 100 searches a second for a short slice. Beyond them, a request claims its estimate and waits, as it would for its margin. A failed claim decides nothing, and leads to a search.
The first version let such an estimate cause a denial at another gateway, which is the older [B310](b310-estimate-causes-denial.md).

| One run each, with the counters | Rejected before | Rejected after | p99 before, ms | p99 after, ms |
|---|---|---|---|---|
| Default workload, 14 s | 428 | 379 | 77 | 106 |
| The same at 1.15 times the rate | 866,909 | 148 | 809 | 93 |
| Chained spreads, 10 s | 736,487 | 728 | 775 | 73 |

The host withheld CPU time in all six runs, and the first second dominates the p99 of the right column.

**Tests.** `SteepChainTest.burstWhoseEstimateExceedsTheSliceTakesFewSearches` had 60 searches for 60 orders without the fix. `claimOfAnEstimateRefusesNoOrderAtAnyGateway` fails if a failed claim rejects its request.

**Limits.** An estimate beyond the slice's allowance is not claimed, because it would recall the other gateways' slices again and again. Such an account is searched at each request, as is one whose member is short of funds.

**Cost.** A request beyond that rate waits one round trip although its exact need may have fitted the slice.
