# B171: the audit passed the rejection of a transfer that the ledger had applied

**Found by** a tester, a model, who edited one row of a real history at a time (the script `audit_passes_wrong_responses`).

**Symptom.** It also passed a transfer that was acknowledged with another amount than requested, a close that was accepted as an opening order, and an `ioc` order that was accepted for the day.

**Cause.** It kept no rejected transfer, and matched a response with its request without those fields.

**Fix.** It compares the fields. A rejected transfer is a violation if the ledger applied it between its request and its rejection, and no retry in the history explains that.
Any other time proves nothing, because another client may repeat a rejected transfer under its id.

**Tests.** Three cases of `HistoryCheckerTest`, and `IncompleteHistoryTest.detectsTheRejectionOfADepositThatTheLedgerApplied`, failed without the fix.
