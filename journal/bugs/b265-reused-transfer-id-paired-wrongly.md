# B265: the audit and the verifier failed a correct history with a reused withdrawal id

**Found by** a tester, a model, with the script `audit_pairs_duplicate_transfer_wrongly`.

**How it showed.** Two withdrawals had one id and one time. The second got `duplicate_transfer_id` while the first waited. Both tools exited with 1.

**Cause.** As in [B261](b261-duplicate-paired-with-wrong-request.md), the rejection was paired with the older request, and the payment then had the wrong amount.

**Fix.** B261's fix covers the verifier. The audit now prefers the request with the rejection's amount.

**Test.** `HistoryCheckerTest.acceptsAReusedTransferId...` failed without the fix. There is no cost.
