# B125: a product's mark that waits for a listing erased later trades in the new contract

**Found by** a tester, a model, with the script `deferred_mark_erases_trades`, after the fixes of B16 to B19.

**How it showed.** During a stalled listing the product was marked at 99 and fell to 91. The new contract ended at 99, until further lead trades. Release 0.3.0 does the same.

**Cause.** The engine stamped the deferred part of the command when the listing arrived.

**Fix.** All parts of a command get the stamp of its first.

**Test.** `MarkStabilityTest.productMarkThatWaitsForAListingErasesNoLaterTrade`. The script passes.
