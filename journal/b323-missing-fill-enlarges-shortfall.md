# B323: a fill that the gateway lacks enlarges a shortfall's cancels

**Status:** open. **Found by** a tester, a model, with a gateway cut off from one engine.

**Symptom.** A shortfall of 90 cancels ten orders of 1,000, while their gateway lacks the fill of an older order of 10,000.

**Cause.** The shard derives the gateway's cap from its loan, which no longer has the fill's margin. The gateway compares the cap with a frozen amount that still has it.

**Why the simple fix is unsafe.** We rejected on paper adding that margin to the cap. The gateway does not know which order has filled. If that is its newest, it would cancel only that order, which frees nothing,
and the unfunded orders would go on trading. Never accepting wrongly wins. A safe fix must also name the engines whose fills the gateway lacks, and was not tried.

**Test.** `CloseFundingTest.fillThatTheGatewayLacksEnlargesNoShortfall` is expected to fail.
