# B322: a gain cancelled a funded close

**Found by** a tester, a model, without a fault, on a shard with 22,500 accounts.

**Symptom.** Trades lowered a member's requirement by as much as they raised its close reserve. The close was cancelled with `insufficient_funds`.

**Cause.** The gateway claimed the reserve at its latest marks. The shard denied it by figures that were up to 1 s older. [B241](b241-lower-rate-cancels-funded-close.md) was the same for margin rates.

**Fix.** A `RevaluationRequest` precedes the claim of a reserve, and the shard denies the member nothing until its figures have the marks of that moment.
Doing so for every claim would revalue a market maker at each miss.

**Test.** `LateMarginTermsTest.markThatThePassHasNotReachedCancelsNoFundedClose`. **Script.** The tester's `late_pass_cancels_funded_close` passes.

**The first fix was incomplete.** A shard that had not received those trades yet, as behind a broken link to the engine, still denied the claim. It now also probes the engines of the member's products
if it cannot grant the claim, and waits for them for up to 430 ms (`DenialDeferrals`). The test is `tradeThatABrokenLinkDelaysCancelsNoFundedClose`.

**Cost.** One message for each reserve's claim that misses its slice, and one revaluation of that member if the marks have changed.
An unfunded close is cancelled one round trip to those engines later, or up to 430 ms later if one is silent, which is within the promised 1 s. The member's other denials wait as long.
