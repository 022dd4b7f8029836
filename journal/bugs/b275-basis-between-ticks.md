# B275: a basis put a mark between two ticks

**Found by** the simulator, seed 27262, after the fixes of B221 and B224.

**How it showed.** An operator's mark at the current mark of 111.016528926 got `invalid_price`.

**Cause.** A sample is measured against an unrounded implied price, and the basis was not rounded either. It is added to the start price, at which the rounding of an average stops.

**Fix.** The basis is rounded to the tick, toward the distance of the contract's mark.

**Test.** `MarkCalculatorTest.basisIsAMultipleOfTheTick`. The seed passes.

**Cost.** Between months with different settlement prices or ticks, a roll can move the other months by up to one tick of the new lead.
