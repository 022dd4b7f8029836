# B320: partial fills kept an unfunded close alive

**Found by** a tester, a model, with a gateway cut off from its shard.

**Symptom.** Higher marks left a reserve 16,000 short. One lot filled every 250 ms, and the rest of the close 4 s after the rise: a margin call of 10,000.

**Cause.** Each fill lowered the deficit, and the smaller claim started a new timeout. The longer timeout of [B206](b206-broken-link-cancels-close.md) made that easier.

**Fix.** A claim keeps the deadline of the one that it replaces.

**Test.** `CloseFundingTest.fillsDoNotPostponeTheCancelOfAnUnfundedClose`. **Script.** The tester's `fills_keep_unfunded_close_alive` passes.

**Limits.** Fills within that first second can use up the deficit, after which the reserve covers the remaining lots and the close stays. Only the shard's shortfall then cancels it.
Such fills could as well have taken the whole close. `fillThatUsesUpTheDeficitDoesNotKeepTheClose` shows that, and is expected to fail. **Cost.** None.
