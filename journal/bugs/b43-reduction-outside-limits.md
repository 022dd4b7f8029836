# B43, first part: an order outside narrowed price limits could not be reduced

**Found by** a tester, a model.

**Symptom.** A bid of 10 lots was refused its reduction to 2 with `price_limit`, and later filled in full.

**Cause.** The gateway checked the unchanged price against the new limits. The check of the order size already had the exception.

**Fix.** A replace that only lowers the quantity skips that check.

**Test.** `HaltTest.orderOutsideNarrowedLimitsCanBeReduced`. **Script.** The tester's `reports/reduce_outside_price_limits` passes. **Cost.** None.
