# B325: a loss that the mark has reached can cancel an order at another gateway

**Status:** partly fixed. **Found by** a tester, a model, in the fix of [B321](b321-gradual-fall-cancels-close.md).

**Symptom.** After a gradual fall, a close reserve counts a loss that the equity already has. The shortfall cancels a funded order at another gateway, which has more frozen.

**Cause.** Only the gateway that gets the shortfall's cap drops such losses.

**Fix.** When the shard starts to confirm a shortfall, it sends a `ReserveReleaseRequest` to each gateway with a loan. They drop the reached losses and resize their reserves, and the returns arrive within the 50 ms.
Doing so at a sweep would miss a member whose slices are swept already.

**Tests.** `CloseFundingTest.lossThatTheMarkHasReachedCancelsNoOrderAtAnotherGateway` and `ShortfallMarksTest.reserveOfEarlierMarksCancelsNoOrderAtAnotherGateway`.
**Script.** The tester's `reached_loss_cancels_order_elsewhere` passes.

**Still open.** On a busy engine the request can precede the marks, as the cap did in [B362](b362-cap-precedes-marks.md), and a round trip can exceed 50 ms.
`reserveOfEarlierMarksOnABusyEngineCancelsNoOrderAtAnotherGateway` is expected to fail. Waiting for the releases after the probe would delay the cancels of every real shortfall, so we did not try it.

**Cost.** For each excess of a member with loans at several gateways, one message to each, and one search for each account with a reserve.
