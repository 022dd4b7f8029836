# B336: a fast roll on two engines misses the basis

**Found by** a tester, a model, with the script `fast_roll_on_two_engines`, after the fix of [B224](b224-roll-misses-basis.md).

**How it shows.** The next month took the lead within 100 ms of the only trades of the previous lead that showed its distance. The other months moved by that distance.

**Cause.** The new lead's engine fixes the basis at its first lead trade, from the trades that it has heard of.

**Fix, without a fault.** Trades at an unchanged price waited for the periodic publication. When another engine's contract with half the lead's size trades at a new distance, the lead's engine now publishes
as soon as the next 20 lots have traded. No rule of the marks changed. The script had 18 of 20 products wrong, and now 0 of 10.

**Cost.** At most one more publication for each publication of such a contract, and one comparison for each trade.

**Open.** The lead's trades can still be in transit, for one commit or during a partition. The new lead's engine then has exactly the events of a move that starts in the next month, which the other months
must follow at once ([B16](b16-roll-resets-mark.md)). So no rule can give both histories the right marks at that time. Revising the basis when the trades arrive would first move the other marks and then move them back, without a trade.

**Tests.** `MarkStabilityTest.rollOnTwoEnginesKeepsABasisWithinOnePublicationInterval`. `rollKeepsABasisIfThePreviousLeadsTradesArriveLate` is expected to fail.
