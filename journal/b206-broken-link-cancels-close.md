# B206: one broken link can cancel a close whose reserve must grow

**Status:** open. **Found by** a model, while it looked for the mistake of [B205](b205-broken-link-cancels-top-up.md) elsewhere.

**Symptom.** A mark raises the reserve of a hedge's resting close beyond the gateway's slice, within about 300 ms after the link between the leaders of that gateway
and the shard has broken. The close is cancelled with `credit_unavailable` although the member has the funds. [Guarantees](../docs/guarantees.md) promises that one broken link cancels no order.

**Cause.** The reserve's claim times out after about 100 ms, and the channel needs about 400 ms for another route.

**Why B205's fix was not applied.** Two promises conflict. An order that waits for a top-up cannot trade, but this close stays in the book while its reserve waits. A longer wait
is a longer time in which it can trade unfunded, and the resize would no longer end within 1 s of the mark: the review itself starts after 500 ms. Never accepting wrongly wins.
A fix would have to suspend the close at its engine during the wait. That was not tried.

**Test.** `BrokenLinkTest.closeWhoseReserveGrowsIsNotCancelled` is expected to fail. In its first versions the close survived, until another gateway's order had taken the free funds.
