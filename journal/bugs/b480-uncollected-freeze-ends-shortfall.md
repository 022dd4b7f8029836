# B480: the uncollected freeze of a missing fill counted twice against a shortfall

**Found by** a tester, a model, in the fix of B323. With one engine cut off it is older; with two, the excess cancels of B323 had hidden it.

**Symptom.** A gateway lacks the fill of its newest order, which froze 10,000 and collected 8,000. A shortfall of 700 cancelled only that order, and the unfunded ones filled: a margin call of 700.

**Cause.** The shard took the other 2,000 off the excess, and left them in the cap. The gateway then counted the filled order's cancel as freeing them. We had noticed this while fixing B323, and wrongly judged it no worse than before.

**Fix.** The cap excludes the whole freeze of the filled lots, and the sums by engine include it. The shard also cuts no gateway by that amount, which no cancel frees.

**Test.** `CloseFundingTest.uncollectedFreezeOfAFillThatTheGatewayLacksEndsNoShortfall`. **Script.** The tester's `uncollected_freeze_ends_shortfall` passes, also with `two`.

**Cost.** The excess cancels that remain of B323 reach the fill's freeze instead of its margin.
