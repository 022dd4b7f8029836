# B310: an estimate at one gateway caused a false reject at another

**Found by** a developer, a model, with a test for the second fix of [B181](b181-slower-maker-gateways.md).

**Symptom.** A member had $83,800 available, and a large hedged account ordered $40,000 of it at one gateway. Within the next 500 ms, an order for the other $43,800 at another gateway
got `insufficient_funds`.

**Cause.** The shard denies a claim without a sweep if it exceeds the pool plus each loan up to its allowance. An estimated close reserve is frozen beyond the allowance, but a sweep would release it.
By reading, 0.3.0 had the same gap for closes.

**Fix.** A gateway states a bound of its estimates in each credit request, and sends one when its idle funds and estimates exceed what the shard assumes. The shard adds that to its bound until the gateway has answered a sweep.

**Tests.** `SteepChainTest.estimateBeyondTheAllowanceRefusesNoOrderAtAnotherGateway` failed without the fix. Two cases of `claimOfAnEstimateRefusesNoOrderAtAnyGateway` failed with B181's fix alone.

**Rejected.** Counting a gateway's whole loan once it has an estimate: each oversized order of a market maker would then cause a sweep.

**Wrong guess.** I blamed these reports when `AllocationPolicyTest.hedgedMarketMakersHaveNoFalseRejects` had 10.2 requests in 1,000 orders, against its limit of 10. The cause was in B181's fix, which let an estimate
use the funds of a granted exact claim. That clause is removed.

**Cost.** Eight bytes in each credit request. An order that exceeds the funds by less than twice the largest estimates since the last sweep is denied after a sweep instead of at once.
