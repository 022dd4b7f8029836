# B14: a close in an unrelated product enlarged the unfunded step

**Found by** a tester, a model, in plain use.

**Symptom.** With a resting close of one lot of a dear product, a member without funds closed a whole leg of 50 lots instead of 5.

**Cause.** A step's limit was the largest of all legs with a live close.

**Fix.** The limit is that of the close's own leg, or of an earlier step that is still live in the same hedge. The allowance of a first single lot also ends when a step is in another hedge.

**Test.** `CloseFundingTest.closeInAnUnrelatedProductDoesNotEnlargeAStep`. `CloseReserveModel` encoded the old rule, and follows the new one.

**Script.** The tester's `orders/step_size_from_unrelated_close` passes. **Cost.** None.
