# B443: a cancel takes just over 1 s at the start of an overload of the disk

**Found by** the simulator, with seed 1503575 at fbf9f770. It was not tried on real processes.

**How it showed.** With 4.8 times the capacity of the disk, the fourth cancel was confirmed after 1,029 ms. docs/guarantees.md promises 1 s.

**Cause.** Not traced. The cancel was sent 150 ms into the overload, so it probably waited behind the orders that the gateway admitted before it began to reject the excess. Whether 0.3.0 has it is unknown, since any new message redraws a seed.

**Fix.** None was tried. The limit of the check is unchanged.

**Test.** The polls of release 0.5.0 have redrawn that seed, so `FaultSimulationTest.cancelTakesAtMostOneSecondInAnOverloadOfTheDisk` now passes. That is no fix.

## Fixed by flow control

The [wait limit](../flow-control.md) counts from the cancel's arrival. At five times the disk's capacity the longest cancel of two seeds took 735 ms, and 225 ms with a window.
