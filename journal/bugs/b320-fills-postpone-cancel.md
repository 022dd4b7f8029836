# B320: partial fills kept an unfunded close alive

**Found by** a tester, a model, with a gateway cut off from its shard.

**Symptom.** Higher marks left a reserve 16,000 short. One lot filled every 250 ms, and the rest of the close 4 s after the rise: a margin call of 10,000.

**Cause.** Each fill lowered the deficit, and the smaller claim started a new timeout. The longer timeout of [B206](b206-broken-link-cancels-close.md) made that easier.

**Fix.** A claim keeps the deadline of the one that it replaces.

**Test.** `CloseFundingTest.fillsDoNotPostponeTheCancelOfAnUnfundedClose`. **Script.** The tester's `fills_keep_unfunded_close_alive` passes.

**The first fix was incomplete.** One large fill in the first second still kept the close. The gateway compared the whole reserve with the need of the remaining lots,
so what the filled lots had used counted twice, and hid the deficit.

**Second fix.** Each search first returns to the shard what the fills since the last one have added to the requirement at the current marks, with their unfrozen loss (`UnchargedFills`).
A fill thus leaves the deficit as it was, whether or not a review has found it yet. An estimate had the same mistake, so its fills are kept until its search.

**Tests.** `CloseFundingTest.fillThatUsesUpTheDeficitDoesNotKeepTheClose` and `EstimatedReserveFundingTest`. The tester's script also passes with `single`.

**Limits.** The close can still trade until its cancel, within the promised 1 s.

**Cost.** Two passes over the portfolio with each search that follows a fill, if the account has a reserve and further live closes. No message is added. The gateway's snapshot has the uncharged fills.
