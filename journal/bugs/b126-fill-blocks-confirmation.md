# B126: a fill in one contract kept a mark from confirming it

**Found by** a tester, a model, with the script `fill_blocks_confirmation`, after the fixes of B16 to B19.

**How it showed.** The member also held one unchanged lot of another month, which the manual exempts from a new mark. Its valid withdrawal was refused.

**Cause and fix.** Fills were remembered by product, and now are by contract.

**Test.** `UnconfirmedGainsTest.unchangedPositionNeedsNoMarkAfterAFillInAnotherContract`. The script passes.
