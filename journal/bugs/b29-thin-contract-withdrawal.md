# B29: a withdrawal was paid at a thin contract's false mark

**Found by** a model that reviewed the changed tests ([fault tests](../fault-tests.md)). `FairPricePropertyTest` had then been changed to repair such a mark.

**How it showed.** On seeds 6 and 23, a withdrawal left less than the requirement at the fair price.

**Cause.** Twenty lots give a thin contract its own mark, which the lead's trades do not restore. A position that is opened at that mark shows neither a loss nor a gain, so nothing was withheld.

**Fix.** A withdrawal values each position at the worse of its mark and its implied price. Each product withholds the larger of that difference and its
unconfirmed gain, because both can describe the same move.

**Tests.** `FairPricePropertyTest` has its original rule back: an operator marks the contracts only half of the time, whatever their marks. Seeds 6 and 23 failed
before, and all of 1 to 24 pass. `UnconfirmedGainsTest` has the exact amount.

**Cost.** An honest position at a real basis has that basis withheld from withdrawals until an operator's mark or the settlement. Orders are not affected.
