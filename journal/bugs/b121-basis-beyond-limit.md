# B121: a basis took a mark beyond the daily limit

**Found by** a tester, a model, with the script `basis_moves_mark_beyond_limit`, after the fixes of B16 to B19.

**How it showed.** A month that had led once at a basis of -5 was marked at 85 when the product fell to its limit of 90.

**Cause.** My fix of B16 added the basis after the clamp.

**Fix.** The sum is clamped too.

**Test.** `MarkStabilityTest.basisTakesNoMarkBeyondTheLimit`. The script passes.
