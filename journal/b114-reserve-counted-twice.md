# B114: a filled close's reserve counts twice in a shortfall

**Found by** a tester, a model, with one broken link. **Open; no fix was tried, for lack of time.**

**Symptom.** Funded orders are cancelled as `shortfall` while the gateway lacks the fill of a close.

**Cause.** `Shortfall` adds the shard's requirement, which has the fill, to the loan, which still has the reserve.

**A fix to try.** Subtract the negative excess that `GatewayPositions` computes for the account.

**Test.** `CloseFundingTest.fillThatTheGatewayLacksCausesNoShortfall`, which is expected to fail.
