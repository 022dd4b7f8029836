# B125: a product's mark that waits for a listing erases later trades in the new contract

**Found by** a tester, a model, with the script `deferred_mark_erases_trades`, after the fixes of B16 to B19.

**How it shows.** During a stalled listing the product was marked at 99 and fell to 91. The new contract ended at 99, until further lead trades. Release 0.3.0 does the same.

**Cause.** The engine stamps the deferred part of the command when the listing arrives.

**Open.** No fix was tried, for lack of time. It should get the stamp of the command's other parts. `MarkStabilityTest.productMarkThatWaitsForAListingErasesNoLaterTrade` is expected to fail.
