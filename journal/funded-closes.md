# Funding closes, far prices and resting orders

Release 0.5.0 replaced the search with [bounds of the hedge credit](bugs/b500-hedge-credit-reserves.md). The rigorous bound below is now `LinearBounds`.

This is the design of release 0.3.0. The files of [B2](bugs/b02-reserve-lent-before-fill.md), [B10](bugs/b10-close-bound-explodes.md), [B12](bugs/b12-unfunded-reserve.md),
[B13](bugs/b13-unreported-hedge.md) and [B15](bugs/b15-missed-subset.md) record what replaced its window, its search and its rate limit.

## The problems

- A member bought and sold 50 lots of one contract, which need no margin, withdrew everything and closed the shorts. It was long 50
  with no cash, because a close never needed funds.
- With the mark at 91, a member with 1,100 bought 10 lots at 110 and had an equity of -800.
- After a rise of the margin rate, a withdrawal recalled the engine's slice, and a funded resting order was cancelled at its fill.

## Where the increase is held

| Option | Outcome |
|---|---|
| In each order, as its own increase | Rejected on paper. With 60 long and 50 short, two closes of 15 long lots each lower the requirement alone and raise it together. Closes of opposite legs would freeze twice what can happen |
| At the engine, as a top-up at the fill | Rejected on paper. An engine does not know an account's positions on other engines |
| At the ledger | Rejected on paper. Every close would take a round trip, and the ledger sees no orders |
| In a reserve of the account, at its gateway | Chosen. The gateway has all of an account's positions and closes |

A hedge that is opened behind a resting close raises the need with no request to refuse. Making the opening order freeze that too would
change the freeze of ordinary orders and put a portfolio computation on their path. So each fill of an account with live closes resizes the
reserve, and a failed claim cancels the closes. The price is a window of one ledger round trip and one cancel, in which the close can trade.

What a fill frees of the reserve goes back to the ledger and not into the slice. Otherwise the next order of the same entry could spend it
before the ledger has collected the increase.

## The worst subset of closes

Any subset may fill, so the exact answer takes 2^n portfolio computations. Within one product the worst case is at an extreme: none, all sells,
all buys or all. Across products `CloseCalculator` starts from the worse of all sells and all buys, and changes one product at a time. It looks only
at the products that spreads link through opposite positions, and stops after one pass over the account's contracts if there is no hedge.

Against every subset, on 5,000 random accounts of up to four linked products with closes on half of their legs (`CloseCalculatorTest`), it
was exact in 4,966 and too low in 34. It was always exact for one product or one close. The next fill recomputes it.

The guess that hedges are rare was wrong. In the `ordinary` scenario of the `small` preset, 639 of 1,823 closes froze something, because random
positions in popular products offset each other. The position table links an account's rows through a hash table, at a cache miss each, so the gateway
keeps a second copy with one array for each account, and prefetches that.

## Leaving a spread without funds

| Option | Outcome |
|---|---|
| A step passes unless the member is in a margin call | Rejected on paper. The call arrives after a burst of steps has filled, and a member in a call from losses is the one that must get out |
| A debt in cents, raised by the step and lowered by the other leg | Rejected on paper. The marks move between the two, so a rest remains and blocks the exit |
| The positions before the first step, valued at the current marks | Chosen |

A step is a tenth of a leg, but at most 10 lots: opposite lots cost nothing, so a tenth of them has no bound. The second leg "releases" margin that was
never funded, and could hand it to a cooperating member at a bad price in every round. Such losses therefore count against later steps.

## The loss against the mark

Only the excess over the tolerance is frozen, so the freeze is continuous in the price. For a close the tolerance is the margin that it releases, which
is 0 for a leg of a hedge. A member without funds could then not cross the bid-ask spread, so the tolerance is at least a tenth of the lot margin.
A market order has no price to judge, and keeps its freeze at the daily limit.

## A resting order after a higher margin rate

Pinning the difference at the engine when the rate rises was rejected on paper: it would be frozen money that no gateway reports and no shortfall can
cancel. Instead the incoming order waits for the resting order's top-up, with the mechanism that it has for its own. The resting order keeps its
priority, and the book is not held up.

## Cost

Ten scenarios in the simulator (`small` preset, 8 gateways, 10,000 orders/s for 3 s) had the same rejections for funds before and after, except one close
of a member in a margin call in `price-move`.

The slowest response to a market maker beyond its credit (`AllocationPolicyTest`'s drain) varies widely with any change. At utilizations of 140, 145,
150, 155 and 160% it was 148, 239, 153, 193 and 186 ms before, and 247, 160, 202, 255 and 196 ms after, as about a third of its closes now claim funds too.

## Large portfolios

A search for every close, cancel and fill gave a p99 of 4 to 7 s at 300,000 orders/s, once market makers held every contract. With a bound
between searches, `benchmarks/run policies --preset tidemark --duration 2 --commit-us 2000` gives 0.33 false rejects in 100,000, none of
them a market maker's, and 3.4 credit requests in 1,000 orders.

| Option | Outcome |
|---|---|
| Search in intervals, and release nothing in between | Rejected on paper: quotes live for 40 ms, so the interval would have to be about 10 ms |
| Freeze all inter-product credits | Rejected on paper: it is rigorous, but a single close would cost the account all its credits |
| Add a bound for each lot ordered or filled, capped at the bounds of all closes | Chosen. The cap releases a cancelled close in constant time, with no state in the order |

### A rigorous bound

The first bound held only for spread ratios of 1 and equal margins of all months. In `SkewedHedgeTest` a close froze 140 and could raise
the requirement by 860. **No bound for each lot can be right:** the credit of one unit of delta is `scan / delta`, which has no limit when
months offset each other.

So the bounds of the lots now apply to a smooth requirement, with fractional counts and one margin `u` for each unit of a product's delta.
One slack for each portfolio covers the distance to the true requirement:

| Part | Amount | Why it suffices |
|---|---|---|
| Skew | Twice `abs(sum(net * (lot_margin - weight * u)))` for each product with spreads | A product adds `scan * (1 - f)` with `f` between 0 and 1, and its scan is within that sum of the smooth one, before and after the fills. Each lot's bound includes what it adds to the sum |
| Rounding | For each spread, the largest fraction of a count times its credit and its effect on later spreads, and 2 cents | Round the spreads down one after the other. Each step changes the later, still smooth ones by at most their bounds |

`CloseBoundsPropertyTest` passes 200,000 random exchanges, against the true requirement and against the search. Without the rounding it fails
at seed 0, and without the skew at seed 88. The bounds hold at fixed marks, as the search does.

At full size a market maker's account has a slack of 0.17 to 0.21 million, half of it rounding. Its reserve is 0.4 to 14 million, and its
gateway's idle funds are 10 to 350 million. Ten seeds of three small tapes, on the policy with [target levels](stalls.md):

| | Without the slack | With it |
|---|---|---|
| False `credit_unavailable` of a market maker beyond its credit | 0 | 0 |
| p99 after a switch of gateway, ms | 65 to 92 | 64 to 87 |
| False rejects of short-lived quotes, in all | 21 | 25 |

On the earlier policy, the slack moved four single-seed cases of `AllocationPolicyTest` beyond their bounds. We rejected on paper a bound that rounds
each count of a chain up: one lot then never decays along 3:2 spreads, and costs tens of lot margins.

## One step for a member

One step for each gateway would still allow 48. So the shard lends a permit to one gateway at a time, and a first step waits a round trip for it.
