# B281: a conditional replace was rejected for margin that it did not need

**Found by** a tester, a model, by reading. We reproduced it in the simulator, and ran no script on real processes.

**Symptom.** The ledger denied the margin of a replace before the engine had refused the conversion ahead of it. The replace got `insufficient_funds`, although it would have been a close that freezes nothing.

**Cause.** After a failed claim, `Admission.tryDecideWithoutCredit` turned any further wait into the denial.

**Fix.** The replace keeps the denial and waits for the conversion, also after a timeout. The denial applies only if the order then opens.

**Test.** `ConversionTest.replaceWithoutTheMarginOfAnOpeningOrderWaitsForTheConversion`.

**Cost.** The account's later orders wait with it, until the engine decides or is unresponsive.
