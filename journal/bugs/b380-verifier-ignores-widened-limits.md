# B380: the verifier failed a correct history after the desk had widened price limits

**Found by** a tester, a model, with the script `verifier_ignores_widened_limits`.

**How it showed.** The lead traded at 85 under limits that had been widened from 90 to 80. The verifier valued the back month at 90, and reported wrong equity.

**Cause.** It stopped every implied price at the limits of `contracts.csv`. That also kept its lower bound on a lot's margin too high, after a widening and after a settlement's new limits alike.

**Fix.** The bound uses the widest limits of the history. A mark depends on the order of the trades and the widening, which a history need not show. So a product with widened limits needs
closing marks, and otherwise gets the note that profits are not checked. Narrowed limits change nothing.

**Test.** `VerifierTest.marginBeyondTheFirstPriceLimitsCountsAtItsPrice` and `markBeyondTheFirstPriceLimitsIsNotJudgedByThem` failed without the fix. The script passes.
