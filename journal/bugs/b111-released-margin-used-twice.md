# B111: the margin that a close releases was used twice

**Found by** a tester, a model, in plain use, and by a developer, also a model, by reading.

**Symptom.** An account was long 100 lots and short 50, with a requirement and an equity of 5,000. It rested a sell of 50 at a loss of 5,000, which the released margin secured. A second sell of 50
then passed for nothing, since both together leave the requirement at 5,000. If both filled, the equity was 0. A hedge that opened behind the first close had the same effect, and so had a lower margin rate.

**Cause.** A close's tolerance was computed once, at its entry, and the reserve counted only requirements.

**Fix.** Each close keeps its *unfrozen loss* for a lot: its loss beyond the tenth and beyond its freeze. `UnfrozenLosses` has them by position, and the reserve counts them.

- `WorstCaseSearch` adds `min(sum of the losses, highest loss * filled lots)` for each side of a leg, with at most the lot margin for a lot. So a position without a hedge needs no search, and
  the gross margin still limits the result. What a loss exceeds the lot margin by, as after a lower rate, is added in full.
- A new close or a replace leaves a loss unfrozen only if that does not raise the reserve. Otherwise it freezes all beyond the tenth. So the rules for a refusal, a step and price protection are unchanged.
- Until its replaces are confirmed, an order counts with the highest loss for the most lots of its versions.
- An upgrade takes the unfrozen losses of 0.3.0's closes at the current mark.

A rule in closed form was rejected on paper: count the whole loss once any fill can take the leg through 0. In the example, a second sell of one lot would freeze 4,500, and needs nothing.

**Tests.** In `CloseFundingTest`: `releasedMarginThatSecuresALossFundsNoLaterClose`, `laterCloseFreezesTheLossThatItUncovers`, `hedgeBehindAFarCloseFreesNothingThatSecuresItsLoss` and
`lowerMarginRateFreesNothingThatSecuresALoss`. `CloseBoundsPropertyTest.increaseCoversAllFillsOfOpeningOrdersAndClosesWithLosses` enumerates the fills, and passed 300,000 seeds.
`DelayedChannelPropertyTest` now has losses, and withdraws all spare funds before its last fills. Without the fix it fails at seed 0.

**Script.** The tester's `later_close_takes_loss_tolerance` passes, also with `hedge`.

**Cost.** A market close or a far close of a hedge takes up to two more searches. A replace that lowers the quantity and moves the price far from the mark can need its loss beside the reserve
of the old quantity, until it is confirmed. `pipelinedReplacesFreezeTheLossOfTheLastQuantity` now deposits those 90.

**Wrong guess.** Random far closes did not make the property test fail: being the best price, they filled before anything could use their margin. It now rests one in a month that no other order trades.
