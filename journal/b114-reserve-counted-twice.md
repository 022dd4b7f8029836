# B114: a filled close's reserve counted twice in a shortfall

**Found by** a tester, a model, with one broken link.

**Symptom.** Funded orders were cancelled as `shortfall` while the gateway lacked the fill of a close.

**Cause.** `Shortfall` added the shard's requirement, which had the fill, to the loan, which still had the reserve. The secured loss of a fill had the same mistake: it had lowered the equity, and was still in the loan.

**Fix.** Before it cancels, the shard subtracts both (`GatewayPositions.computeOverlap`). The engine reports the secured loss of a fill, and the gateway acknowledges such a fill at once.

Subtracting every negative excess, as first proposed, would hide real shortfalls. The acknowledged positions of an account with only one side are out of date, so its excess turns negative whenever a mark rises.

**Tests.** In `CloseFundingTest`: `fillThatTheGatewayLacksCausesNoShortfall`, `securedLossOfAFillThatTheGatewayLacksCausesNoShortfall` and `fillThatTheGatewayLacksHidesNoRealShortfall`.

**Script.** The tester's `filled_reserve_causes_shortfall` passes.

**Limits.** A secured loss below a tenth of an opening fill's margin still counts twice, and so do the fills of an account whose missing fills span a fence. `smallSecuredLossOfAFillThatTheGatewayLacksCausesNoShortfall` shows the first, and is expected to fail; the second has no test. An unfunded step that the gateway lacks starts its shortfall only when the gateway has it.

**Cost.** Eight bytes in each report of a fill, and one acknowledgement for each fill with a secured loss.
