# B11: two pipelined replaces moved a close to a far price without freezing its loss

**Found by** a tester, a model, in plain use.

**Symptom.** A close of 51 lots was replaced to 1 lot at 90 and back to 51, in one batch. It froze nothing, filled, and left a negative equity.

**Cause.** The second replace counted as a reduction, because the unconfirmed first version still held 51 lots. It kept the latest version's loss per lot, which
depends on the quantity of a close.

**Fix.** A closing replace is a reduction only up to the quantity of the latest version. An opening order's freeze per lot does not depend on its quantity.

**Test.** `CloseFundingTest.pipelinedReplacesFreezeTheLossOfTheLastQuantity`. **Script.** The tester's `orders/replace_chain_skips_loss_freeze` passes. **Cost.** None.
