# B190: one lot at an outdated price turned a fall into a basis

**Found by** a tester, a model, who read the code. A test reproduced it.

**How it showed.** A fall to 93 began in the next month. One lot of the front month traded at 100, and the next month became the lead. All other months stayed at 100 for the day.

**Cause.** The previous lead's last trade, of any size, decided whether the distance was a basis.

**Fix.** That takes its last trades up to its least minimum volume, 20 lots, and each of them must show the distance.

**Test.** `MarkStabilityTest.oneLotOfThePreviousLeadAtAnOutdatedPriceIsNoBasis`.

**Cost.** A real basis is missed if the previous lead trades fewer than 20 lots between the new lead's trades. The other months then follow the new lead until they trade.
