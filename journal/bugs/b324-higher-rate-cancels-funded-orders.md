# B324: a higher margin rate cancelled orders that both rates fund

**Found by** a tester, a model, with one broken link between a gateway and shard 0.

**Symptom.** A member of shard 1 lost a close and an opening order as `shortfall`.

**Cause.** Shard 1 added the requirement at the new rate to a loan that still had the reserve of the old rate. The gateway got the rate only with the new route.

**Fix.** For up to 500 ms after a change of the margin terms, a shortfall waits for a gateway that has frozen funds and has not acknowledged the change.

**Test.** `LateMarginTermsTest.higherRateCancelsNoFundedCloseWhileItsGatewayLacksTheRate`.

**Cost.** A real shortfall waits that long too, and then for the shard's next entry.
