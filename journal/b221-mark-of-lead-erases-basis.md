# B221: an operator's mark of the lead erases its basis

**Found by** a tester, a model, with the script `mark_of_new_lead_erases_basis`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** After a roll at 100 and 108, the new lead was marked at 108 and fell to 107. The other months rose to 107.

**Cause.** An anchor resets the basis, and the lead's own anchor keeps no distance.

**Open.** No fix was tried, for lack of time. The anchor could carry the basis. `MarkStabilityTest.fallOfAMarkedLeadWithABasisRaisesNoMark` is expected to fail.
