# B325: a loss that the mark has reached can cancel an order at another gateway

**Status:** open. **Found by** a tester, a model, in the fix of [B321](b321-gradual-fall-cancels-close.md).

**Symptom.** After a gradual fall, a close reserve counts a loss that the equity already has. The shortfall cancels a funded order at another gateway, which has more frozen.

**Cause.** Only the gateway that gets the shortfall's cap drops such losses.

**Not tried.** Every gateway could drop them before it responds to a sweep for a deficit. A gateway cannot tell that sweep from others today.

**Test.** `CloseFundingTest.lossThatTheMarkHasReachedCancelsNoOrderAtAnotherGateway` is expected to fail.
