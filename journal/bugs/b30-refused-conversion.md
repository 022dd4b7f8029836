# B30: a refused replace of an auto close made the next one open a position

**Found by** a tester, a model, in plain use.

**Symptom.** An `auto` sell of 10 long lots was replaced to 40, which the engine refused, and to 8 in the same batch. The account ended long 10 and short 8.

**Cause.** A replace took the effect of the latest unconfirmed version.

**Fix.** A replace that the position would cover is parked while the engine checks the position limits of the conversion. If that engine becomes unresponsive, it gets `engine_unavailable`.
A version that leaves its effect to the engine was rejected on paper: it would have to hold both a position with its reserve, and margin with its limits.

**Test.** `OutdatedStateTest.refusedConversionLeavesTheNextReplaceAClose`.

**Failed fix.** Parking behind every conversion held up the queues of market makers, and gave 12 to 18 false rejects in `AllocationPolicyTest`.

**Second fix.** The wait still held up the whole queue of a market maker's account, which caused most of [B102](b102-more-false-rejects.md). So the rejected design was built after all, for the
common case: a replace without a loss to freeze holds the position like a close, and the margin and limits that the conversion already holds. The engine gives it the effect that the order has by then.
`ConversionTest.laterOrdersOfTheAccountDoNotWaitForTheEngine` failed before.

**Script.** The tester's `orders/refused_replace_turns_close_into_open` passes.

**Cost.** A replace with a loss to freeze or without funds, and the account's new orders behind it, wait one round trip to the engine.
