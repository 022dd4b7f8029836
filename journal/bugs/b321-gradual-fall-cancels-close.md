# B321: a gradual fall still cancelled the close of a hedge

**Found by** a tester, a model, in the fix of [B283](b283-reached-loss-cancels-hedge-close.md).

**Symptom.** The mark fell in six steps, and the close that would have ended the margin call was cancelled as `shortfall`.

**Cause.** While the member had funds, the reserve grew for a loss that the equity already had. The next step was then a shortfall, and only a denial dropped such losses.

**Fix.** A shortfall drops them too, before it cancels any order.

**Test.** `CloseFundingTest.lossThatTheMarkHasReachedGraduallyCausesNoShortfall`. **Script.** The tester's `gradual_fall_cancels_hedged_close` passes.

**Cost.** A shortfall visits the orders of each account that has both a reserve and an unfrozen loss.
