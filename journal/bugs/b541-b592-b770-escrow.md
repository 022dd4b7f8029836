# B541, B592, B770, B540 and B571: waits, denials and requests of the escrow

## B541: a member beyond its credit waited up to 380 ms

**Cause.** A request states a bound of the linear reserves that a sweep may release. It added the whole queue to that bound, which fell only with a sweep, and no sweep comes while cancels keep releasing credit.
So the budget of a queue grew with the queue, and proved no shortage. In 2 of 12 seeds, 400 orders then timed out with `credit_unavailable`, after an unrelated change of timing.

`market-maker-drain` at 150%, 8 gateways, commits of 2 ms:

| Variant | Seeds | Slowest response, ms | False rejects a seed | Requests in 1,000 |
|---|---:|---:|---:|---:|
| Before | 12 | 380 | 36 | 33 |
| The bound counts only parked claims | 24 | 210 | 28 | 33 |
| It also falls after a miss | 24 | 183 | 27 | 33 |
| And a sweep once a queue beyond the bound is 50 ms and five round trips old | 24 | 118 | 47 | 54 |
| **Instead after 100 ms and four round trips** | 16 | 160 | 31 | 35 |

**Test.** `AllocationPolicyTest.marketMakerBeyondItsCreditGetsEveryResponseWithin200Milliseconds`.

## B592: an engine applied a stale denial

Beyond 20 denials in a burst, an engine applied the latest one instead of waiting for its rate limit, although a cancel might have freed the funds.

The limit protected the shard, but a slice has one request in flight at most, so an engine now has none. Asking for every top-up would cost an order one round trip for each unfunded resting order that it meets.
So a denial decides all top-ups of the orders that were waiting when it was requested, as at a gateway.

**Tests.** `EscrowTest.engineClaimThatFitsAfterAFloodAndAReleaseElsewhereIsNotDenied`, `RestingTopUpTest`.

## B770: a reservation visited every undecided order of its account

Found by reading, after a profile showed that the busy gateway of `market-maker-drain` was saturated by its applies. With commits of 2 ms and no backlog, a reservation visited 40 orders on average.
The list grows with a backlog, so that fed itself. `ReservableOrders` now indexes them. It was not the only cost there, and its own share on real processes was not measured.

**Test.** `ReservableOrdersTest` checks the index. No test fails on the old code, because only its time differs.

## B540, B571: more requests than 1 in 100 orders

Three quarters were refills of a slice that one short-lived order had taken below three quarters of its level. [The figures](../missed-slices.md#false-rejects) show the new thresholds.

**Test.** `AllocationPolicyTest.hedgedMarketMakersCauseUnderOneRequestInAHundredOrders`.
