# B352: with a lead that has a basis, a move that is marked first counts twice

**Found by** a tester, a model, with the script `marked_month_counts_move_twice`, after the fix of [B331](b331-marked-months-ignore-lead.md).

**How it shows.** The lead stood at 100 and the others at 107. An operator marked the back month at 100, the lead fell to 93, and the back month followed to 93. The error is at most the basis.

**Cause.** A mark toward the lead's own price counts as a new distance from it.

**Open.** The back month gets the same mark and the same trades as in B331, where it must follow. That error ignored a fall and paid out money, so its fix stays.
A `--whole-product` mark, or a mark of the lead too, shows that the whole product has moved.

**Test.** `MarkStabilityTest.markThatAnticipatesAMoveOfALeadWithABasisCountsOnce` is expected to fail.
