# B336: a fast roll on two engines misses the basis

**Found by** a tester, a model, with the script `fast_roll_on_two_engines`, after the fix of [B224](b224-roll-misses-basis.md).

**How it shows.** The next month took the lead within 100 ms of the only trades of the previous lead that showed its distance. The other months moved by that distance.

**Cause.** The new lead's engine fixes the basis at its first lead trade, from the trades that it has heard of.

**Open.** No fix was written. Earlier samples count, so it needs a roll in which all evidence is that recent. Revising the basis when the trades arrive would first move the other marks and then move them back.

**Test.** `MarkStabilityTest.rollKeepsABasisIfThePreviousLeadsTradesArriveLate` is expected to fail.
