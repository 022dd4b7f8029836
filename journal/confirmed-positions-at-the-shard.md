# The shard grants hedge credit only for confirmed positions (B500, B510, B325, B560)

**Problem.** In 0.4.0 the shard collected the requirement of the reported positions, and withheld the difference from the gateway's view. Each fill cost up to three passes over the account's portfolio, a third of the time of
the market maker's shard. The two views also needed a special case each for reserves that a fill frees, returned losses, overdue fills and expiries, and two were wrong: an expiry freed margin that the gateway still counted (B500),
and a late grant of a reserve counted twice and cancelled funded orders (B510).

**Rule.** The shard collects the gross margin of the reported positions, less the hedge credit of the confirmed ones, plus the withheld credit ([escrow](../docs/escrow.md#fills-in-transit)). A fill adds one product to a sum.
At 300,000 orders/s, the p99 of the shard's applies fell from 10 ms to 2 to 5 ms in one run. What remains there is 0.07 cores for confirmations and 0.11 for passes.
The shard's classes did not shrink: 712 lines became about 690, plus 60 for the losses that 0.4.0 has in transit.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Lots in a confirmation | Differences. After a fence, the shard would mix two epochs' changes into positions that neither side had | Absolute lots of the changed contracts, and all lots first in each epoch |
| The used reserve | A `CreditReturn` behind the confirmation. A link that breaks between the two repeats B510 | A field of the confirmation |
| A close that reserves only the rise of the requirement | Charging `max(reported, confirmed)` lots for every close, with no flag on the order. On paper, a confirmation that overtakes an opening fill then counts twice, and an opening fill can cancel a close's retention | The order names the margin that the shard retains |
| A confirmation that overtakes its fills | Deferring it. A lost engine would then stop a market maker's confirmations on all engines | Applying it at once |
| An expiry | Removing the lots from the confirmed positions. A close that the gateway has not seen may have relied on them | No credit until the gateway confirms |
| A new epoch's fill before its confirmation | Tracking the fills of each epoch | No credit until the confirmation |
| The requirement | Updating it at each fill | On demand, from the accounts whose positions differ |

"No credit" is simple because it cancels nothing: denials wait for unconfirmed credit, and shortfalls and margin calls use the requirement.

## Wrong guesses

- **`EngineStatus` looked unnecessary.** Without it, a withdrawal that needs the credit of a fill which the gateway cannot get stayed undecided for 30 s. The simulator's progress check found that.
- **A shortfall first counted collected margin plus loans.** It then cut the reserve that an unseen fill had used, which frees nothing, and left unfunded orders at another gateway (`fillThatTheGatewayLacksHidesNoRealShortfall`).
- **A retention needs no funds, so nothing bounded it.** At extreme marks it overflowed in the engine (`ExtremeValueTest`).
- **Steps trusted the bound.** A first step of one lot took the jump of the reserve's bound, 12,890, as the size of all later steps (`DelayedChannelPropertyTest`, seed 2). A new close also passed as a step of size 0 within a hold (`UpgradeInTransitTest`, seed 1948).
- **After an upgrade,** a swept loan can hold a reserve that fills have used, and the shard cannot tell before the gateway's first entry (seed 884). It counts no such loan until then.
- **The first `UpgradeInTransitTest` passed with the importer's rules removed.** It detects their removal since it spends all funds right after the upgrade.

## Tests

`ConfirmedPositionsTest` has B500, B501 and B510; each failed on 0.4.0. Both tests of B325 now pass: a shortfall has the reserves count the retention at the current marks, and waits for current price sets.
The audit keeps the exact search (`audit.reserve`) to judge false rejects, and checks a close's reserve by applying its fills.

## Still open

- **B560**, [fixed later](bugs/b700-b705-closes-on-unfunded-reserves.md). [B185](bugs/b185-withheld-at-old-rate.md)'s suspensions are gone. A gateway that lacks the fill which opened a hedge refuses new closes only once it has noticed the engine's silence, within 2 s in place of 225 ms, and resting closes stay.
  After a tripled margin rate, one can leave a requirement of 12,000 on an equity of 10,000. At constant marks and rates the gross margin is always funded.
- **[B323](bugs/b323-missing-fill-enlarges-shortfall.md)** is unchanged.
- A close that was entered without a hedge retains nothing, so a hedge that opens behind it keeps up to twice the rise of the requirement frozen.
