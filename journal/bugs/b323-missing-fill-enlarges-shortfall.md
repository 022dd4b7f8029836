# B323: a fill that the gateway lacks enlarges a shortfall's cancels

**Status:** partly fixed. **Found by** a tester, a model, with a gateway cut off from one engine.

**Symptom.** A shortfall of 90 cancels ten orders of 1,000, while their gateway lacks the fill of an older order of 10,000.

**Cause.** The shard derives the gateway's cap from its loan, which no longer has the fill's margin. The gateway compares the cap with a frozen amount that still has it.

**Why the simple fix is unsafe.** We rejected on paper adding that margin to the cap. The gateway does not know which order has filled. If that is its newest, it would cancel only that order, which frees nothing,
and the unfunded orders would go on trading. Never accepting wrongly wins.

**Fix.** Both sides add up what the filled lots of each engine had frozen ([B480](b480-uncollected-freeze-ends-shortfall.md)), and the cap comes with the shard's sums. The gateway takes the difference off its frozen amount, and counts its first
cancels on such an engine as freeing nothing. So it cancels enough whichever order has filled.

**Tests.** `CloseFundingTest.fillThatTheGatewayLacksEnlargesNoShortfall`, and `cancelOfAnOrderWhoseFillTheGatewayLacksEndsNoShortfall` against the unsafe fix.
**Script.** The tester's `missing_fill_enlarges_shortfall` passes.

**Still open.** If the newest orders are on the engine of the missing fill, the gateway cancels up to that fill's margin too much. It has the same log whether the newest or an older order has filled,
and in the first case a smaller cancel leaves unfunded orders trading. A fill's report does not name its order, so the shard cannot tell it either.
`fillThatTheGatewayLacksEnlargesNoShortfallOnItsOwnEngine` is expected to fail. A member with too many orders for one entry keeps the old behaviour, because fills arrive between the passes.

**Cost.** One addition for each fill at the gateway and at the shard, and those sums in their snapshots.
