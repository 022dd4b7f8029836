# B282: a conditional replace opened without a lease

**Found by** a tester, a model, by reading. We reproduced it in the simulator, and ran no script on real processes.

**Symptom.** A gateway's lease ended while a conversion was undecided. The next replace took more margin from the slice, and became an opening order. No money was spent twice, but the credit was older than a lease allows.

**Cause.** A conditional replace is funded like a close, which needs no lease if the slice covers it.

**Fix.** Without a lease, one that needs more margin waits for the conversion, and is then decided by its real effect.

**Test.** `ConversionTest.replaceThatOpensTakesNoMarginWithoutALease`. **Cost.** None.
