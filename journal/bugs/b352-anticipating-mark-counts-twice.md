# B352: with a lead that has a basis, a move that is marked first counts twice

**Found by** a tester, a model, with the script `marked_month_counts_move_twice`, after the fix of [B331](b331-marked-months-ignore-lead.md).

**How it shows.** The lead stood at 100 and the others at 107. An operator marked the back month at 100, the lead fell to 93, and the back month followed to 93. The error is at most the basis.

**Cause.** A mark toward the lead's own price counts as a new distance from it.

**Open.** The back month gets the same mark and the same trades as in B331, where it must follow. That error ignored a fall and paid out money, so its fix stays.
A `--whole-product` mark, or a mark of the lead too, shows that the whole product has moved.

**Test.** `MarkStabilityTest.markThatAnticipatesAMoveOfALeadWithABasisCountsOnce` is expected to fail.

**A fix that failed.** A marked month shared the lead's basis only if the lead was marked too and had not traded since. That passed this test and B331's.
But an operator who marks only a thin month that has converged then had B331 again: the lead fell from 93 to 86, and the month stayed at 93. It was reverted.

**No rule can fix both.** That history has exactly this test's trades and mark, and needs 86 where this one needs 93. Only the operator's intent differs, and `--whole-product` is how a command states it.
