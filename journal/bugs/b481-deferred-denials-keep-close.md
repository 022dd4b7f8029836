# B481: deferred denials kept an unfunded close alive

**Found by** a tester, a model, in the second fix of [B322](b322-late-pass-cancels-funded-close.md), with one paused engine.

**Symptom.** The marks rose and then eased. The unfunded close filled 1.3 s after the rise: a margin call of 13,120.

**Cause.** If the deficit had fallen meanwhile, a denial started another claim with a new deadline. That was rare while a denial took one round trip. With a silent engine each takes 430 ms.

**Fix.** A claim that follows a denial keeps the deadline.

**Test.** `CloseFundingTest.deferredDenialsDoNotPostponeTheCancelOfAnUnfundedClose`. **Script.** The tester's `deferred_denial_keeps_unfunded_close` passes.

**Cost.** With a silent engine, the second claim has about 40 ms left, and the cancel's reason can be `credit_unavailable`.
