# B290: a FIX request overtook the orders that its client had queued before a daily restart

**Found by** a tester, a model, as a lead in the fix of [B97](b97-fix-busy-restart.md). A model reproduced it in the gateway's tests. **Partly fixed** as below, and then closed by [explicit resets](../fix-explicit-resets.md).

**Symptom.** A client restarts its sequence, queues orders, and logs on with exactly the number that the gateway expects. A cancel that precedes its resend request got `unknown_order`, or a mass cancel
was confirmed. The queued order was accepted afterwards, and rested.

**Cause.** Until the resend request, nothing tells that client from one that continues its sequence.

**Fix.** The session keeps the number and the time of its latest mass cancel, or cancel or replace of an unknown order. A resent order below both is refused with a BusinessMessageReject. In one sequence the numbers
only rise, so this needs a rewind. The time spares the orders that were queued after a cancel of the old sequence.

**Tests.** `FixResentRequestTest.queuedOrderIsRefusedIfItsCancelHasOvertakenIt` failed before. `massCancelOfTheOldSequenceRefusesNoQueuedOrder` guards the time.

**Cost.** All queued orders are refused, not just the selected ones. A session's snapshot has two more fields.

**Still open.** An early new order reaches the book before the queued ones. Each has one true response. `restartAtTheExpectedNumberAppliesAnEarlyOrderAfterTheQueuedOne` is expected to fail.

| Option that was not built | Problem |
|---|---|
| Hold the first requests until a TestRequest is answered | A session that never restarts is in doubt at every Logon. Its cancels would wait for a round trip after each failover |
| Drop the early request and ask for it again | A client that fills the gap instead of resending loses its order without a response |

## An attempt to hold the first requests

The first option was then built, for a Logon of a new day with exactly the expected number. An order, cancel or replace in its first second waited among the messages behind a gap, and caused a TestRequest. The response, a resend
request or the end of that second released it. The test above then passed, but 11 of the other 149 FIX tests of the gateway failed, because they expect such a request to apply at once.

It was not kept. A session that never restarts its sequence meets that condition at every Logon after its first day, so also after each failover. Its cancels then wait for a round trip, and one that a Logout or a disconnect
follows is not applied at all until the client resends it. That is more frequent and worse than the order of two valid orders.

No fix without that wait is possible. Up to the resend request, the restarted client and a continuing one send the same bytes. The gateway must apply the continuing client's order, and cannot take it back for the other.
