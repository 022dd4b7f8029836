# Slices that outlast a stall

The shard now computes a target level for every slice from the demand that the gateways report. Before, each refill took a part of
whatever the pool held at that moment, so the slices' sizes were accidents of history, and a trim cut them to a quarter.

All figures are false rejects in simulated time: `benchmarks/run policies`. `--stalls` pauses each group for 20 to 80 ms, every 2 s
on average. The figures of the first design had stalls of 20 to 50 ms.

## Results on seeds that were not used for tuning

Full size, hedged market makers whose quotes all grow, from the first order on. Commits take 2 ms, or 3.3 ms with stalls.

| Tape | Seeds | False rejects by run | Per 100,000 | Requests per 1,000 |
|---|---|---|---:|---:|
| Default, 2 s | 101, 102 | 1, 0 | 0.08 | 2.8 |
| Default with stalls, 10 s; all rejects | 104, 105 | 13, 13 | 0.43 | 2.0 |
| Default with stalls, 2 s | 101, 102 | **448**, 5 | 38 | 2.9 |
| 30,000 orders/s, 10 s | 101 to 103 | 0, 0, 1 | 0.11 | 3.7 |
| 100,000 orders/s, 4 s | 101 to 103 | 2, 2, 0 | 0.33 | 3.5 |
| Opening burst of 300,000 orders/s for 0.2 s, 2.8 s | 101 to 103 | 0, 0, 0 | 0 | 5.9 |
| Drain at 90%, 2 s | 101 to 103 | 1, 0, 1 | 0.11 | 5.7 |
| Price move without a rise of the order rate, 2 s | 101 to 103 | 3, 1, 1 | 0.28 | 2.9 |
| `--limit-room 0 --quote-lifetime-ms 30`, 2 s | 101 to 103 | 2, 4, 6 | 0.67 | 3.4 |

What each part gains. The small tapes are those of `AllocationPolicyTest`, summed over seeds 101 to 120.

| Version | Default with stalls, seeds 101, 102 | Small: ordinary | Price move | Room 0 | Drain | Switch of gateway | Late releases |
|---|---|---:|---:|---:|---:|---:|---:|
| Before | 1,039, 1,505 | 29 | 54 | 57 | 7 | 141 | 774 |
| Now | 448, 5 | 2 | 13 | 9 | 2 | 48 | 154 |
| Now, with even targets that ignore the demand | 538, 292 | 7 | 12 | 18 | 1 | 73 | 566 |
| Now, without setting aside the forecasts of blocked holders | 448, 5 | 1 | 13 | 8 | 1 | 69 | 149 |

About 500 of each full-size run "before" are `insufficient_position` (below). The small tapes have no `auto` quotes.

## What remains

| Cause | Share | Why it stays |
|---|---|---|
| A stall of the shard or of the busiest gateway in the first 30 ms | 100 to 900 rejects, in 3 of about 25 stall schedules | The opening data does not say which gateway will be busy, and an even slice lasts it about 13 ms |
| One order larger than its slice, without a stall | 9 of the 26 in the 10 s runs | It is larger than a 48th of its member's free funds, and waits one refill |
| A stall of a smaller market maker's or a member's gateway, or of their shard | 17 of 26 | Their slices hold only one or two of the largest orders |
| With room 0, a large order that waits for lots at its engine | 7 of 10 | An engine reserve of twice the largest order is not built |

Two cases of `AllocationPolicyTest`, with commits of 12 ms, keep their bounds of 3 and 6 instead of 0. The cause is isolated: with the rule off
that a replace waits behind its account's parked requests in the same contract, the market maker had 0 and 3 false rejects in 20 seeds
instead of 165 and 309. It now has 39 and 42, so one seed can exceed 3 after any change of timing. The engine could confirm such a replace and
keep it off the book, but that would only hide the reject: the new price would still never rest.

So these two cases now require that each false reject of the market maker is such a replace, behind an undecided earlier order of its
account and contract, and that there are at most 3 and 1. With the rule off both tapes have 0, and seeds 101 to 140 have 7 and 12 instead of
104 and 102. That is the price of the order of an account's requests.

## Closes that grow

A replace that grew an `auto` close got `insufficient_position`. The audit was right to count some as false: the gateway holds a
close's lots until the engine confirms its cancel. Such a replace now makes the order an opening one, in the engine's entry that
applies it, so a refusal leaves the close as it was. A cancel and a new order inside the gateway would lose the order on a refusal.

## Tuning of the target levels

| Tuning tapes | Policy of 0.2.0, seeds 1 to 10, doubled | First design | Target levels |
|---|---:|---:|---:|
| Default, 8 runs of 1 s, commits of 3.3 ms, stalls | | 1,282 | 152 |
| `AllocationPolicyTest`, seeds 1 to 20: ordinary | 32 | 30 | 5 |
| Price move | 48 | 52 | 29 |
| Room 0 | 44 | 60 | 9 |
| Switch of gateway, commits of 12 ms | 188 | 180 | 113 |
| Late releases, commits of 12 ms | 696 | 789 | 186 |

These gained nothing beyond the noise:

- **The last 1/16 of a slice for replaces.** It seemed to help the first design (1,282 to 488, nearly all in one run). With target levels
  twelve runs had 1,442 with it and 1,324 without.
- **New orders that overtake parked ones in other contracts:** 26 instead of 30, 172 instead of 180, and 478 instead of 789 with late releases
  only. It would also end the order of an account's decisions.
- A pool of 10% or 30%, an allowance of two levels, and a demand part of 1 to 10 times the steady demand.

## The first design: a longer forecast (dadc91f7)

A slice covered about 10 ms of claims, and a stall lasts longer. The *first version* had the 70 ms forecast, the new refill level and
80% lent at the open, with an allowance of 1.5 levels and no recall for a claim.

| Tape | Commit, ms | Policy of 0.2.0 | First version | The same, half lent at the open |
|---|---|---:|---:|---:|
| Default, 2 s, seed 1 | 3.3, stalls | 28 | 4 | 4 |
| Default, 2 s, seed 2 | 2 | 3 | 0 | 2 |
| Default, 3 s, seed 3 | 3.3, stalls | 1,629 | 285 | |
| Opening burst, 2 s | 2 | 1 | 1 | 2 |
| `--limit-room 0 --quote-lifetime-ms 30`, 3 s | 2 | 6 | 3 | |
| Drain at 90%, 3 s | 3.3, stalls | 4 | 6 | |
| Price move, 3 s | 2 | 6 | 14 | |

The 285 come from a stall in the first 90 ms, before the busiest gateway has its slice.

The first version was **worse** than 0.2.0 wherever one order is a large part of the free funds. The first guess, that deficits swept
the smaller pool, was wrong: the sweeps had no deficit. A large claim found the pool empty, trims took nothing from holders that keep
twice their forecast, and the sweep left every slice empty while an even share was below that claim. Three changes followed.
On the small tapes of `AllocationPolicyTest`, seeds 1 and 2 together:

| Version | Ordinary | Price move | Room 0 | Race | Late releases, 12 ms commits |
|---|---:|---:|---:|---:|---:|
| Policy of 0.2.0 | 2 | 0 | 5 | 1 | 30 |
| First version | 5 | 11 | 9 | 4 | 241 |
| A demand window of 10 ms, whatever the refill time | 6 | 5 | 5 | 4 | 37 |
| And slices restored from 1/16 of the largest claim | 3 | 5 | 5 | 4 | 33 |
| And a proportional recall before the sweep | 1 | 3 | 1 | 1 | 29 |

An allowance of two levels then gave about the same rejects on seed 1, and was kept.

### What gained nothing there

- A forecast of 140 ms: 385 instead of 285, and 16 instead of 6 in the drain.
- Two of the largest claims in the forecast: 303, and 13 in the drain.
- A price reserve of up to an eighth of the free funds, and trims of 40% for every holder.
- 6% of the free funds withheld from forecasts: 75 instead of 29 with late releases.
