# B180: a first step had no time left for its permit

**Found by** a tester, a model, as a lead: two steps were rejected on a cold, loaded cluster. A developer, also a model, reproduced it in the simulator.

**Cause.** The 250 ms for the permit counted from the request's arrival, and the claim of funds before it could use them up.

**Fix.** They count from the request for the permit.

**Test.** `CloseFundingTest.timeoutOfAPermitStartsAtItsRequest`. **Cost.** While the shard is unreachable, a step is rejected up to 500 ms after its claim has failed.
