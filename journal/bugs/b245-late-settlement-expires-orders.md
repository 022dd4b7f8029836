# B245: a returning gateway rejected the next day's orders as `expired`

**Found by** a tester, a model, with a gateway that was paused during a settlement.

**Symptom.** Orders that were sent after the settlement got `expired`, which says that their contract has ended for good.

**Cause.** They waited for a lease, and the settlement's message, which had waited in the channel, expired all parked requests.

**Fix.** A gateway that lacks a lease rejects them with `credit_unavailable` instead. It cannot tell on which day they were sent, so it accepts none.

**Test.** `LeaseTest.lateSettlementDoesNotExpireAnOrderThatWaitsForALease`. **Script.** The tester's `fenced_gateway_rejects_as_expired` passes. **Cost.** None.
