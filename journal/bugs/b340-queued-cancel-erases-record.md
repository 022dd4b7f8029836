# B340: a queued FIX cancel erased the record of the cancel that had overtaken the queue

**Found by** a tester, a model, in the fix of [B290](b290-early-fix-request-overtakes.md), with the script `queued_fix_order_survives_cancel`.

**Symptom.** The queued orders behind a queued cancel were accepted after their own cancel, and rested.

**Cause.** The resent cancel replaced the recorded number and time with its lower ones.

**Fix.** A cancel that is itself overtaken leaves the record.

**Test.** `FixResentRequestTest.queuedCancelLeavesTheLaterQueuedOrdersRefused` failed before.
