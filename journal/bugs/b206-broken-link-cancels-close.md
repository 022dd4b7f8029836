# B206: one broken link cancelled a close whose reserve must grow

**Found by** a model, while it looked for the mistake of [B205](b205-broken-link-cancels-top-up.md) elsewhere.

**Symptom.** A mark raises the reserve of a hedge's resting close beyond the gateway's slice, within about 300 ms after the link between the leaders of that gateway
and the shard has broken. The close is cancelled with `credit_unavailable` although the member has the funds. [Guarantees](../../docs/guarantees.md) promises that one broken link cancels no order.

**Cause.** The reserve's claim timed out after about 100 ms, and the channel needs about 400 ms for another route.

**Fix.** The claim waits for at least 470 ms (`CloseReserves`). The review starts 500 ms after the mark has arrived, so the close is still funded or cancelled within 1 s of that.

B205's extension of 600 ms would have exceeded that second, and we first concluded that only a suspension of the close at its engine could help. That overlooked the unused 400 ms.

**Tests.** `BrokenLinkTest.closeWhoseReserveGrowsIsNotCancelled` failed for the links of both gateways, in all directions. In its first versions the close survived, until another gateway's order had taken the free funds.
`closeWhoseReserveCannotGrowIsCancelledWithinOneSecondOfTheMark` checks the bound. No script on real processes was run.

**Cost.** If the shard or the gateway with the funds is unreachable, the close can trade on its old reserve for about 370 ms longer. That stays within the 2 s in which a price move binds.
A loaded host that needs over 470 ms for another route still cancels it.
