# B12: a new close relied on a reserve that was not frozen

**Found by** a tester, a model, after a rise of the margin rate and after a revoked exemption.

**Symptom.** A new close passed for nothing behind a resting one, and filled: a requirement of 5,000 on an equity of 1.

**Cause.** A close paid what it added to the need, as if the earlier need were frozen. Only a fill or a new spread resized a reserve, so the resting close stayed unfunded too.

**Fix.**

- A close that can raise the requirement also pays what the live closes lack. A reserve that a shortfall is releasing does not count. A close that only lowers the requirement still passes.
- `ReserveReviews` resizes the reserves at once after a margin rate, a minimum margin, a spread or a revocation, within 1 s of a mark, and after an upgrade. The gateway
  completes such a command only when each affected close is funded, or its engine has confirmed the cancel.

**Tests.** In `CloseFundingTest`: `newCloseDoesNotRelyOnAReserveThatAMarginRateHasOutgrown`, `higherMarginRateRaisesTheReserveBeforeItCompletes`, `higherMarkRaisesTheReserve` and
`revocationOfAnExemptionEndsTheUnfundedClosesBeforeItCompletes`. `SingleBalanceModel` now resizes every reserve after new marks.

**Script.** The tester's `orders/new_close_relies_on_unfunded_reserve` passes.

**Cost.** While marks move, each account with closes of a hedge is searched twice a second. A revocation can wait for a stopped engine. An unfunded close can still trade while the command is in progress.
