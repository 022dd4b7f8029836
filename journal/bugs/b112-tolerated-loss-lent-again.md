# B112: the margin that paid for a loss was lent again

**Found by** a tester, a model, with one broken link, in the fix of [B2](b02-reserve-lent-before-fill.md).

**Symptom.** A requirement of 12,100 on an equity of 3,100.

**Cause.** The shard took the lower requirement of the gateway's positions, but not the loss of the close that had lowered it.

**Fix.** The gateway announces the whole loss of a closing fill that exceeds a tenth of the margin, and the shard withholds it until the fill arrives.

**Test.** `CloseFundingTest.releasedMarginThatPaysALossIsNotLentBeforeTheShardHasTheFill`. **Cost.** Until then, the loss and the margin that pays it may both be unusable.
