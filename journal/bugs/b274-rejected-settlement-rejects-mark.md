# B274: a rejected settlement rejected a delayed mark

**Found by** a tester, a model, as a lead. A test reproduced it.

**How it showed.** A mark that was decided before a settlement that then timed out got "another command has changed the trading day".

**Cause and fix.** The settlement was recorded as a decision before its probe. It now is once the probe has passed.

**Test.** `OperatorCommandTest.delayedMarkIsRejectedOnlyIfASettlementTookPlace`.
