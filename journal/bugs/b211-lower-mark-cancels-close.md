# B211: a lower mark cancelled a close without a hedge

**Found by** a tester, a model, in the fix of [B111](b111-released-margin-used-twice.md).

**Symptom.** A member was long 100 lots at a mark of 100, and rested a close at 90. The mark fell to 88, and the close was cancelled with `insufficient_funds`, although it would have ended the margin call.

**Cause.** The reserve counts what a close's unfrozen loss exceeds the lot margin by. That is meant for a lower margin rate, but a lower mark shrinks the lot margin too, while the loss stays as of the entry.

**Fix.** The loss is compared with the contract's highest lot margin since its terms last lowered the margin. No mark can take that below the margin at the close's entry.

A lower rate after such a fall, and a hedge, still cancelled the close: see [B283](b283-reached-loss-cancels-hedge-close.md).

**Test.** `CloseFundingTest.lowerMarkAddsNothingToTheReserveOfAFarClose`. **Script.** The tester's `mark_fall_cancels_outright_close` passes, also with `unrelated`.

**Cost.** 8 bytes for each contract in a gateway's snapshot.
