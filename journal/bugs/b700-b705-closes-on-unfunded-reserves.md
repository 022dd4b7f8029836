# B560, B622, B700 to B705, B780: a close relied on funds that were gone

A loss or a higher rate sweeps the idle credit, but no close reserve. So every close that took no new funds escaped the correction.

| Bug | The close relied on | Test |
|---|---|---|
| B622 | An earlier order's reserve, while the shard lacked the loss | `UnfundedReserveTest` |
| B701 | The same, at a gateway whose lease had ended | `UnfundedReserveTest` |
| B704 | The slice, without a lease after a higher rate, or with a suspended lease | `ReserveInTransitTest`, `LeaseTest` |
| B560 | The gross margin of a hedge whose fill its gateway lacked | `CloseFundingTest` |
| B700 | The rest of B621's exemption. Two closes that needed nothing separately passed below a due deficit, and left 22,500 on 10,000 | `UnfundedReserveTest` |

**Rule.** The shard publishes whether the member's equity covers what it has committed ([escrow](../../docs/escrow.md#funding-status)). The exemption is gone, so a member
without funds cancels its unfunded closes before it sends another in a hedged product of that account.

**B702.** A confirmation releases the margin that a fill retains, in cents from the order's entry. If it overtook the fill after a lower rate, the shard released more than it still
collected for those lots: 2,500 on 5,000. The shard now holds that amount until it has the trade.

**B780.** The cent that proves the funds became part of the reserve if the slice stayed empty, and showed in the `amount` of an unhedged close. It is now released at once.

## Rejected

| Option | Result |
|---|---|
| Require a free cent whenever the slice is swept, with no new message | On paper, the second leg of a hedge is rejected at exactly 0 available, and no resting close is cancelled |
| Judge new closes by the marked equity | Two tests accepted a close on unsettled gains |
| Count retention in transit as one balance for each account | On paper, a fill that only the shard has offsets one that only the gateway has |
| Cancel an unfunded close on an unreachable engine through the shard (B703, in f86dc9d0) | It also cancels funded closes whenever the engines of a restarted cluster start last |
| Count a mark as stale 0.7 s earlier, so that the cancels end within 2 s | On paper, each failover of an engine cancels the closes of members without spare funds |

The last two were [adopted later](b900-b902-fills-beyond-a-reserve.md).

## B705: a restart cancelled a funded close

While one engine had started and another had not, the reserve had to cover the daily limits, and the shard was down or held everything for its own stale feeds. The claim timed out.
`StartupPeriod` now defers those reviews. Cancelling only on a denial would not do: the shard rightly denies a reserve at the limits, and a cut-off gateway would never cancel.

## The restore that changed `frozen` by 20.00

A reserve depends on its history. If stale marks raise the need and the claim fails, the relaxation bisects one leg, and that tighter bound of the calendar charges stays after the marks return.
A test showed that until B901 cancelled its close. B705's fix removes that cause from a restart. `FaultTest` keeps its tolerance, because the review that follows still claims the slack which a fill has left in a bound.
Forgetting the bisection would make it exact, but would leave 1,000 held for a spread's close that needs 400.
