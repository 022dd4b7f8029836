# B191: trades before a pending mark counted for a listed contract

**Found by** a tester, a model, who read the code. A test reproduced it.

**How it showed.** A product's mark at 93 was delayed on its way to the engine, which matched 500 lots at 85 first. A contract that was listed meanwhile ended at 85, and all others at 93.

**Cause.** The listing copied the mark with the stamp of its command, which precedes those trades.

**Fix.** An engine gives the copy the stamp at which the command took effect, as it does for the other parts of a product's mark.

**Test.** `MarkStabilityTest.tradesBeforeAPendingMarkDoNotCountForAListedContract`.
