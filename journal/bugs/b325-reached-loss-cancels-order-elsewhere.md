# B325: a loss that the mark has reached can cancel an order at another gateway

**Status:** fixed with [confirmed positions](../confirmed-positions-at-the-shard.md); the rest describes 0.4.0. **Found by** a tester, a model, in the fix of [B321](b321-gradual-fall-cancels-close.md).

**Symptom.** After a gradual fall, a close reserve counts a loss that the equity already has. The shortfall cancels a funded order at another gateway, which has more frozen.

**Cause.** Only the gateway that gets the shortfall's cap drops such losses.

**A failed attempt.** When the shard starts to confirm a shortfall, it sends a `ReserveReleaseRequest` to each gateway with a loan. At first they dropped the reached losses, and the test and the tester's script
`reached_loss_cancels_order_elsewhere` passed. A tester then saw, by reading, that an excess of under 50 ms so drops a loss for good, which is unsecured if the mark returns. Never accepting wrongly wins, so we undid that part.
`CloseFundingTest.lossThatTheMarkHasReachedCancelsNoOrderAtAnotherGateway` is expected to fail, and the script fails again.

**What is fixed.** The gateways still resize their reserves to the current marks, which a later review reverses if the marks return. The test is `ShortfallMarksTest.reserveOfEarlierMarksCancelsNoOrderAtAnotherGateway`.

**Also open.** On a busy engine the request can precede the marks, as the cap did in [B362](b362-cap-precedes-marks.md), and a round trip can exceed 50 ms.
`reserveOfEarlierMarksOnABusyEngineCancelsNoOrderAtAnotherGateway` is expected to fail. Waiting for the releases after the probe would delay the cancels of every real shortfall, so we did not try it.

**Cost.** For each excess of a member with loans at several gateways, one message to each, and one search for each account with a reserve.
