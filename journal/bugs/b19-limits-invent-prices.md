# B19: clamping to the daily limits invented prices

**Found by** two testers, both models, with the scripts `reports/price_limits_move_mark` and `ledger/product_mark_reverses_move`.

**How it showed.** Narrower limits moved a mark from 92 to 97 without a trade. A `--whole-product` mark one tick down raised a month from 80 to its lower limit of 93.

**Cause.** Every computation clamped all earlier trades to the current limits, also the lead's own. A clamp also ignored that the mark could already be beyond the limit.

**Fix.** A clamp never moves a price back from where it starts. The marks use the *widest* limits of the day, and a lead trade names the number of widenings before
it, so wider limits apply to later trades only (`MarkTerms`). The choice between ratio and difference uses the same limits. The hold for a stale feed does too.

| Option, compared on paper | Outcome |
|---|---|
| No clamp | A lead that settled near zero multiplies the other months' prices without bound |
| The limits at each trade | After narrowing, trades at an unchanged price pull another month to its new limit |
| The widest limits, for all trades | Widening moves a mark without a trade |

**Tests.** `MarkStabilityTest` and `MarkPropertyTest`. `HaltTest.newLimitsMoveAnImpliedMarkAtEveryGroup` required the wrong rule, and now requires the opposite. Both scripts pass.

**Cost.** After narrower limits, a stale feed withholds the loss to the wider ones until the settlement.
