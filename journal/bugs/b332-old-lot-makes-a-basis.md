# B332: one old lot turned a later fall into a basis

**Found by** a tester, a model, with the script `old_lot_turns_fall_into_basis`, after the fix of [B224](b224-roll-misses-basis.md).

**How it showed.** The next month traded one lot at 100, and the lead rose to 107. The market fell back in the next month, which took the lead, and the other months stayed at 107.

**Cause.** The old lot was compared with the lead's later price. Before B224's fix, it had left the window by then.

**Fix.** The earlier trade shows only as much distance as it also had from the lead average of its time.

**Test.** `MarkStabilityTest.tradeBeforeAMoveOfTheLeadMakesNoBasisOfItsReversal`.
