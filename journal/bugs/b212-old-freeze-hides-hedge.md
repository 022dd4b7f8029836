# B212: an old freeze hid the margin of a hedge that the gateway lacked

**Found by** a tester, a model, with one broken link.

**Symptom.** The mark or the rate of a position had risen since it was opened. A hedge in other products then filled unseen by the gateway. The member spent the freed margin and closed one leg for nothing: a requirement of 148,000 on an equity of 140,000.

**Cause.** The fills of an account with only one side are not acknowledged, so the shard counted those lots at their old freeze, and subtracted their current requirement. That cancelled what [B13](b13-unreported-hedge.md) withholds. The fix of [B185](b185-withheld-at-old-rate.md) had repriced only the lots of an unreachable engine.

**Fix.** All unacknowledged lots count at no less than their current margin, whichever engine has them (`GatewayPositions.computeGatewayExcess`).

**Test.** `CloseFundingTest.earlierRiseOfAnotherMarginHidesNothingThatIsWithheld`.

**Script.** The tester's `old_freeze_hides_withheld_margin` passes, also with `mark` and with `link`.

**Cost.** While a fill of an account with both sides is in transit, the shard sums the margin of its unacknowledged lots, and may withhold slightly more.
