# B155: a requested close reserve stayed withheld for good

**Found by** a tester, a model, after one broken link had healed.

**Symptom.** With 9,100 available, orders and withdrawals got `credit_unavailable`, also after a settlement and a deposit.

**Cause.** If the pool lacks a requested reserve, the shard grants it only once its fills equal those that the gateway has acknowledged. The account had lost its hedge meanwhile, so its gateway acknowledged no further fill.

**Fix.** A gateway acknowledges every fill of an account while it awaits a reserve for it.

**Test.** `CloseFundingTest.requestedReserveIsSettledAfterTheAccountHasLostItsHedge`. **Script.** The tester's `reserve_request_withheld_for_good` passes.

**Cost.** One message for each such fill.
