# B341: a queued FIX replace was applied after its cancel

**Found by** a tester, a model, in the fix of [B290](b290-early-fix-request-overtakes.md), with the script `queued_fix_order_survives_cancel --replace`.

**Symptom.** The cancel of the replace's `ClOrdID` got `unknown_order`, and the replace then enlarged the order.

**Cause.** Only overtaken new orders were refused.

**Fix.** Overtaken replaces are refused too.

**Test.** `FixResentRequestTest.queuedReplaceIsRefusedIfItsCancelHasOvertakenIt` failed before.

**Cost.** That includes reductions.

**Still open.** The cancel is still rejected, and the order rests with its old terms and id, so the script still fails. `cancelThatOvertakesAQueuedReplaceIsNotRejected` is expected to fail.

The gateway responds to the cancel before it can know of the replace, so only holding the cancel could give another response. [B290](b290-early-fix-request-overtakes.md) has that attempt, and why it was not kept.
