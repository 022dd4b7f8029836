# B114: a filled close's reserve counted twice in a shortfall

**Found by** a tester, a model, with one broken link.

**Symptom.** Funded orders were cancelled as `shortfall` while the gateway lacked the fill of a close.

**Cause.** `MarginDeficit` added the shard's requirement, which had the fill, to the loan, which still had the reserve. The secured loss of a fill had the same mistake: it had lowered the equity, and was still in the loan.

**Fix.** Before it cancels, the shard subtracts both: the reserve by `GatewayPositions.computeOverlap`, and the loss by `Pool.getUnreleasedFreeze`.
The engine reports what each fill has not collected of its freeze. The shard and the gateway each sum that by member and epoch, and every return of funds carries the gateway's sum.
A shortfall counts only swept slices, whose sum is current, so the difference is exactly the freeze of the fills that the gateway lacks.

The first fix had the gateway acknowledge each fill with a secured loss. To keep that rare it ignored a loss below a tenth of the margin, and it could not tell epochs apart. Both cases still counted twice.

Subtracting every negative excess, as first proposed, would hide real shortfalls. The acknowledged positions of an account with only one side are out of date, so its excess turns negative whenever a mark rises.

**Tests.** In `CloseFundingTest`: `fillThatTheGatewayLacksCausesNoShortfall`, `securedLossOfAFillThatTheGatewayLacksCausesNoShortfall`, `smallSecuredLossOfAFillThatTheGatewayLacksCausesNoShortfall` and `fillThatTheGatewayLacksHidesNoRealShortfall`.

**Script.** The tester's `filled_reserve_causes_shortfall` passes.

**Limits.** The reserve is not subtracted for an account whose missing fills span a fence. Such an account takes no close of a hedge, so that concerns only the bound of an opening order, and has no test. An unfunded step that the gateway lacks starts its shortfall only when the gateway has it.

**Cost.** Eight bytes in each report of a fill and in each return. A fill at a better price than its freeze adds to one counter at the gateway and one at the shard.
