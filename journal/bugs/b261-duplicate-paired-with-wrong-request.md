# B261: the verifier failed a correct history with a duplicate order id

**Found by** a tester, a model, with the script `verifier_pairs_duplicate_id_wrongly`.

**How it showed.** Two orders had one id and one time. An engine decided the first, so the second's `duplicate_order_id` arrived earlier. The verifier exited with 1.

**Cause.** It paired the responses of one id and time with their requests in the order sent. The audit had the same mistake if quantity and price were equal.

**Fix.** The verifier takes the oldest request that agrees in the most terms, and then checks the pair as before. For a rejection, the audit prefers a request whose terms it repeats.

**Tests.** `VerifierTest.duplicateMayBeRejectedBeforeTheFirstOrderIsAccepted` and `HistoryCheckerTest.acceptsADuplicateOfTheOtherSide...` failed without the fix. There is no cost.
