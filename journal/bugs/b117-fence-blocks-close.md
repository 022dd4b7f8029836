# B117: after a fence, a position without a hedge could not be closed

**Found by** a tester, a model, in the fix of [B13](b13-unreported-hedge.md), while an engine was unreachable.

**Cause.** Any opening order of the fenced epoch counted as a possible hedge.

**Fix.** Only one on the other side counts. An opposite order in an unrelated product still blocks the close until it has ended.

**Test.** `CloseFundingTest.fencedOrderOnTheSameSideBlocksNoClose`. **Cost.** None.
