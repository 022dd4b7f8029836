# B240: a fill released the margin of a lower rate at a gateway that lacked the rate

**Found by** a tester, a model, with a gateway cut off from shard 0.

**Symptom.** A resting buy filled at half the margin rate. The member spent the other half of its freeze, and then closed far from the mark for nothing, by the old rate: a margin call of 5,000 at constant marks.

**Cause.** [B210](b210-lower-rate-lent-early.md) withholds that amount in the pool, but the gateway had released it into its slice.

**Fix.** If a fill collects less than the gateway's own lot margin at that price, the rest of its freeze returns to the shard (`OrderLifecycle.hasLowerTerms`).

**Test.** `LowerMarginTermsTest.freezeThatAFillAtTheLowerRateLeavesIsNotSpentBeforeTheGatewayHasTheRate`. **Script.** The tester's `fill_releases_margin_of_lower_rate` passes.

**Cost.** One lot margin is computed for each opening fill that leaves part of its freeze.
