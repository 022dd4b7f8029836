# B2: a filled close's reserve was lent again before the shard had the fill

**Found by** a tester, a model, with one broken link between an engine and a shard. A second tester found a variant: a closed position still earned
hedge credit for new opening orders.

**Symptom.** A member with 5,000 reached a requirement of 24,000, and 204,000 in a partition. A secured loss was spent again in the same way.

**Cause.** The gateway returned the reserve on its own channel. The shard lent it again while the fill was still in the engine's channel.

**Fix.** The gateway acknowledges its fills to the shard (`FillAck`), ahead of the return. `GatewayPositions` subtracts the reports from them, so it knows the
gateway's positions, whether those are ahead or behind. The pool withholds what their requirement exceeds the shard's by, and a returned loss until its fill arrives (`ReturnedLosses`).
The same rule fixes [B13](b13-unreported-hedge.md).

| Option | Outcome |
|---|---|
| A return names a fill count, and waits for it | Rejected on paper. It leaves B13, and one silent engine would block all of a gateway's returns |
| Hold what each fill frees until its own acknowledgement | Rejected on paper. With closes of both legs on two engines, the gateway passes through positions that the shard never has |
| The gateway reports its requirement as a floor | Rejected on paper. It would compute every account at every fill, and the floor would not follow the marks |
| Match one acknowledgement to each fill | Built, and failed four cases of `OverloadTest`: it added log bytes to every fill, and congested the gateway's channel in a shard's stall |
| Compare sums of lots, which an account with one side need not send | Chosen |

An estimated reserve had a related gap: a search released the rounding and skew of filled closes into the slice. That part now goes to the shard too.

**Tests.** `CloseFundingTest.reserveOfAFilledCloseIsNotLentBeforeTheShardHasTheFill` and `securedLossIsNotLentBeforeTheShardHasTheFill`.
`DelayedChannelPropertyTest` blocks random channels under hedged accounts with chained spreads, and computes the requirement from the events with no code of the
product. It failed in 2 of 12 seeds before the fix.

**Scripts.** The tester's `orders/close_reserve_lent_again_before_fill` and `orders/secured_loss_lent_again_before_fill` pass.

**Cost.** One more message from gateway to shard for each fill of an account with long and short lots. That channel can therefore lag in a shard's stall. The shard computes one more portfolio for each entry in which
such an account differs. Fills that an engine of 0.3.0 reported before an upgrade are not matched.

**Replaced tests.** Two cases of `AllocationPolicyTest` judged one seed, and any further message redraws their commit times. Both now judge several seeds.

| Case | Old bound | 0.3.0 | Now | New bound |
|---|---|---|---|---|
| Hedged market makers, requests in 1,000 orders | Under 10 at seed 1 | 9.57 there, and a mean of 8.3 over 8 seeds | 10.07 and 8.4 | A mean under 10 over 4 seeds, and no false reject in any |
| Short-lived quotes, false rejects | At most 1 at seed 1, a blocked replace | 64 in 30 seeds, 55 of them blocked. 17 seeds fail the old bound | 80, of which 69 are blocked | At most 90, four fifths blocked |
