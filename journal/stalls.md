# Slices that outlast a stall

All figures are false rejects in simulated time, one run each, with hedged market makers: `benchmarks/run policies --preset tidemark`.
`--stalls` pauses each group for 20 to 50 ms every 2 s on average. Differences of a few rejects are noise.

## Tuning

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

## What gained nothing

- A forecast of 140 ms: 385 instead of 285, and 16 instead of 6 in the drain.
- Two of the largest claims in the forecast: 303, and 13 in the drain.
- A price reserve of up to an eighth of the free funds, and trims of 40% for every holder.
- 6% of the free funds withheld from forecasts: 75 instead of 29 with late releases.

## What still fails

Three cases of `AllocationPolicyTest`: the market maker has 1 and 2 false rejects with commits of 12 ms, and waits 214 ms for a reject
at 150% of its credit, where the bounds are 0, 0 and 200 ms. None of 48 combinations of the forecast, the trim's floor, the pool's
reserve and the recall factor met all three. They gave 0 to 5, 0 to 4, and 161 to 319 ms.

## Not built

- **The last 1/16 of a slice for replaces,** and a larger engine reserve. Neither was measured by itself.
- **Reservations on arrival.** A missed limit still takes three commits. The simplest design found keeps the lots at the engine: the
  gateway's leader forwards the order's terms outside the log, the engine holds the lots under the order's and the request's id, and
  responds with the last order key that it has received. The gateway accepts an undecided order with a higher key, and otherwise releases
  the hold on its channel. An engine must not report a denial while it has such holds. None of this is model-checked.
