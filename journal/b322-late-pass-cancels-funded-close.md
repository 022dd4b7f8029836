# B322: a gain cancelled a funded close

**Found by** a tester, a model, without a fault, on a shard with 22,500 accounts.

**Symptom.** Trades lowered a member's requirement by as much as they raised its close reserve. The close was cancelled with `insufficient_funds`.

**Cause.** The gateway claimed the reserve at its latest marks. The shard denied it by figures that were up to 1 s older. [B241](b241-lower-rate-cancels-funded-close.md) was the same for margin rates.

**Fix.** A `RevaluationRequest` precedes the claim of a reserve, and the shard denies the member nothing until its figures have the marks of that moment.
Doing so for every claim would revalue a market maker at each miss.

**Test.** `LateMarginTermsTest.markThatThePassHasNotReachedCancelsNoFundedClose`. **Script.** The tester's `late_pass_cancels_funded_close` passes.

**Limits.** A shard that has not received those trades yet, as behind a broken link to the engine, still denies the claim. `tradeThatABrokenLinkDelaysCancelsNoFundedClose` shows that, and is expected to fail.

**Cost.** One message for each reserve's claim that misses its slice, and one revaluation of that member if the marks have changed.
