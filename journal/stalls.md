# Slices that outlast a stall

The shard now computes a target level for every slice from the demand that the gateways report. Before, each refill took a part of
whatever the pool held at that moment, so the slices' sizes were accidents of history, and a trim cut them to a quarter.

All figures are false rejects in simulated time: `benchmarks/run policies`. `--stalls` pauses each group for 20 to 80 ms, every 2 s
on average. The figures of the first design had stalls of 20 to 50 ms.

| Tuning tapes | Policy of 0.2.0, seeds 1 to 10, doubled | First design | Target levels |
|---|---:|---:|---:|
| Default, 8 runs of 1 s, commits of 3.3 ms, stalls | | 1,282 | 152 |
| `AllocationPolicyTest`, seeds 1 to 20: ordinary | 32 | 30 | 5 |
| Price move | 48 | 52 | 29 |
| Room 0 | 44 | 60 | 9 |
| Switch of gateway, commits of 12 ms | 188 | 180 | 113 |
| Late releases, commits of 12 ms | 696 | 789 | 186 |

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

