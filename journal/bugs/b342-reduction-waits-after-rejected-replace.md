# B342: after a rejected replace, the Java client held a reduction back

**Found by** a tester, a model, in the fix of [B292](b292-reducing-replace-waits-in-client.md), with the script `reduction_waits_after_rejected_replace`.

**Symptom.** With a full window the reduction waited for over 1 s, and the whole order traded.

**Cause.** It was compared with the terms of the previous replace, even after that had been rejected.

**Fix.** Those terms count only until their response.

**Test.** `MemberClientTest.reductionAfterARejectedReplacePassesTheWaitingOrders` failed before.
