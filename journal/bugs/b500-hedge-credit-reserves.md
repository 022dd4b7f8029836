# Close reserves as bounds of the hedge credit (B500, B501, B305, B325, B510, B620)

**Problem.** Release 0.4.0 searched for the worst subset of an account's closes at the gateway's marks and positions. The shard computed the requirement from its own.
Each difference between the two views needed a rule, and an expired leg (B500) and a stale mark (B501) had none. The search took 43% of a gateway's CPU time.

**Rule.** The shard collects gross margin, less the hedge credit of the positions that the gateway has confirmed. The gateway reserves a bound of the credit that its orders can remove.
A fill that one side lacks then only withholds credit. `ReserveBoundsPropertyTest` compares the bounds with all fills at the extreme marks.

| Bug | Now | Test |
|---|---|---|
| B500 | Confirmed positions with an expired contract earn no credit until the gateway confirms again | `ConfirmedPositionsTest` |
| B501 | A stale mark counts at every price within the day's widest limits | `ConfirmedPositionsTest`, `DisconnectedHedgeTest` |
| B510, B325 | A confirmation changes the credit and the reserve at once. Losses that the marks have reached become a hold, not a shortfall | `ConfirmedPositionsTest`, `CloseFundingTest` |
| B305 | A replace is judged by what its further lots add | `ReducedCloseFundingTest` |
| B620 | Without a lease, a slice funds a close only if no mark has changed since 2 s before the lease was requested | `DisconnectedHedgeTest` |

## Which marks

Bounds at the daily limits would need no reviews. The largest market maker's reserve at full size and 90% utilization, in percent of its equity, with 1, 20 and 150 orders in each account:

| Marks | Linear | Ranges |
|---|---|---|
| Current | 0.66, 1.58, 7.80 | 0.04, 0.86, 5.87 |
| One engine's at the limits | 1.72, 2.68, 9.12 | 0.05, 0.90, 6.05 |
| All at the limits | 15.40, 16.79, 26.20 | 0.07, 1.41, 8.30 |

It has 10% free, so the limits would rule out the linear bound. Fresh marks therefore count as they are, sampled every 100 ms, and only stale ones at the limits.

## Wrong guesses

- *Bounds alone suffice.* A member without spare funds could then not close even a neutral pair. So the shard retains the margin that such closes release, and one leg is bisected after a denial.
- *A fence can stop the account.* That stopped a market maker on all engines during one engine's outage. The fenced orders' need is a hold instead.
- *A new order can claim the fenced orders' need.* That need is 0 if the fill that opened the hedge is unknown, although the member may have withdrawn its credit.
- *A first step of one lot may take what it adds to the bound.* That included the slack of other orders, and accepted wrongly. It is capped by the lot's real rise.
- Fewer requests to the shard came neither from replacing frozen by withheld reserve first, nor from a linear bound only up to an eighth of the idle slice, nor from a cap on all linear reserves.

## Cost

`benchmarks/run policies`:

| | 0.4.0 | Now |
|---|---|---|
| Full size, 2 ms commits, 2 s: false rejects in 100,000 | 0 | 0 |
| The same: requests to shards in 1,000 orders | 3.7 | 4.0 |
| Full size, 4 ms commits with stalls: false rejects in 100,000 | 2.50 | 2.92 |
| Small preset, 12 seeds, hedged market makers: requests in a run (B571) | 264 | 297 |
| Small preset, 12 seeds, price move: all false rejects (B570) | 12 | about 72 |

At full size, 99.97% of the requests of large accounts take the linear bound. A real cluster at 300,000 orders/s had 20.9 false rejects in 100,000 on an earlier version, which these runs did not reproduce.

## Open

- B570: a member in a margin call is refused closes in several spreads that its exact requirement allows, because only one leg of an account is bisected.
- B571: linear reserves move more funds through the slices. B323 is unchanged.
- A resting order is reviewed about 100 ms after its mark has become stale, and its claim takes further time, so it can fill on a mark that is more than 2 s old.
- The bounds do not cover an operator's mark beyond the limits that has not reached the gateway.
