# B221: an operator's mark of the lead erases its basis

**Found by** a tester, a model, with the script `mark_of_new_lead_erases_basis`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** After a roll at 100 and 108, the new lead was marked at 108 and fell to 107. The other months rose to 107.

**Cause.** An anchor resets the basis, and the lead's own anchor keeps no distance.

**Fix.** Only a settlement resets a basis. The lead's mark keeps it: the anchor's implied price is its price less the basis. A mark of another contract keeps as much as its own distance shows.
A mark of a lead that has not traded as the lead yet decides its basis like a trade ([B224](b224-roll-misses-basis.md)), and the other marks are measured against the lead's lead average, which has no basis in it.

**The same mistake elsewhere.** A listing copied the lead's pending mark without its basis.

**Tests.** `MarkStabilityTest.fallOfAMarkedLeadWithABasisRaisesNoMark`, which was expected to fail, `contractListedDuringAMarkOfALeadWithABasisKeepsItsMark`, and `BasisPropertyTest`. The script passes.

**Cost.** An operator cannot remove the lead's basis before the settlement. Marks of the other months set their distances from it, which at first caused [B331](b331-marked-months-ignore-lead.md).
