# B305 (open): a replace that shrinks a close and gives it a loss can be refused for funds that no fill needs

**Found by** a model that reviewed the changed tests. The fix of B111 had added a deposit of 90 to `pipelinedReplacesFreezeTheLossOfTheLastQuantity`, whose first replace passed without it before.

**How it shows.** A member's last funds are the reserve of a close of 51 lots. A replace to 1 lot at a price that loses 100 gets `insufficient_funds`, although that lot releases 100.
The order stays as it was, and nothing is wrongly accepted.

**Cause.** Until the engine confirms the replace, the reserve counts all 51 lots, so the released margin counts as used and the loss is frozen beside it. The engine refuses this replace
after any fill, so the two cannot both occur.

**Not fixed.** Two remedies were rejected on paper. Counting the loss only once the engine has confirmed the replace lets another close use the same released margin meanwhile, which is B111 again.
An exact reserve takes the larger of two searches for each pending replace, and so is exponential in their number. Never accepting wrongly wins over P29 here. A cancel and a new close, or a replace of the quantity before that of the price, should avoid it.

**A failed attempt.** We let `computeReplacedLoss` judge the loss of a smaller version by that version alone. The replace then passed, but until the engine confirms it, the reserve
counts 51 lots and the loss, and lacks 90. A review in that time cancelled the funded close, which is worse than the refusal, so we undid it.
`reviewBeforeTheConfirmationOfAReductionCancelsNoFundedClose` shows that. Tolerating the 90 instead is the first of the remedies above.

**Test.** `ReducedCloseFundingTest`, expected to fail.
