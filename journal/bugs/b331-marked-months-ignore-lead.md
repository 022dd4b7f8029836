# B331: marked months ignored a fall of a lead with a basis

**Found by** a tester, a model, with the script `marked_months_ignore_lead`, after the fix of [B221](b221-mark-of-lead-erases-basis.md).

**How it showed.** The lead had a basis of -7, and all months were marked at 100. It fell to 93 and the others stayed, so a member that was due a margin call withdrew money.

**Cause.** The lead kept its basis, so the other months had a start price of 107. Their marks counted as having anticipated a fall of 7.

**Fix.** An anchor carries a basis. A month that is marked or listed at the lead's own price shares the lead's basis, and so follows it in both directions.

**A fix that failed.** The first version let groups disagree in `DelayedFeedPropertyTest`, because the short message of a trade without a basis names no anchor. Such a trade now ends the anchor's basis at every group.

**Test.** `MarkStabilityTest.monthsThatAreMarkedOrListedAtTheLeadsPriceFollowItDespiteItsBasis`. The script's basis was B332's false one, so it was rerun with an added earlier trade of the lead at 107.

**Cost.** `MarkAnchor` is 8 bytes longer. A mark between a month's start price and the lead's own price counts as a new distance from the lead. If it only anticipated a move, the month also follows the lead's trades
of that move, unless the operator marks the lead too.
