# B362: a shortfall's cap reached the gateway before the marks

**Found by** a tester, a model, in the fix of B353, without a fault.

**Symptom.** On a busy engine, a fall that lowered the close reserve by more than the equity still cancelled a funded order as `shortfall`, in 3 of 8 trials.

**Cause.** An engine sends a large move to the shards at once, and to the gateways every 100 ms. A shortfall acts after 50 ms, so the gateway resized the reserve at the old marks.

**Fix.** When a shard starts to confirm a shortfall, it sends a `MarkPublicationRequest` to the engines of the member's products, which then publish within 40 ms.
Publishing each large move at once would let erratic trades flood all gateways.

**A failed attempt.** At first an engine published with its response to any probe of a shard. The periodic probes then changed ordinary traffic too, and `AllocationPolicyTest` failed:
10.03 requests for 1,000 orders with a limit of 10, and a latency of 301 ms with a limit of 200 ms.

**Test.** `ShortfallMarksTest.capDoesNotPrecedeTheMarksThatLowerTheReserve`. **Script.** The tester's `shortfall_precedes_gateway_marks` passes, also with `--busy`.

**Limits.** The marks and the cap use different channels. If only the link from the engine to the gateway is slow, the cap still binds first.

**Cost.** One message to those engines for each excess, and up to 25 publications a second instead of 10 while shortfalls keep starting.
