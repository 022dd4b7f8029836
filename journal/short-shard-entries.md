# Short entries on the shards

An order that misses its slice waits for a shard, so a shard's entries must be short. Their p99 fell from 0.6 to 0.9 ms to 0.17 to 0.38 ms of CPU time, and
their mean by a quarter to two thirds, with the same output. **A lower margin rate and a settlement still make one long entry, and long iterations remain where the loop gets no core.**

## Problem

[Shard 0's loop](commit-path.md#problem) had iterations of 40 to 170 ms every few seconds. A thread recorded the stack, the state and the CPU time of each loop whose iteration
had lasted 14 ms. That run had 300,000 orders/s for 40 s, with 4.2 cores stolen. Its longest iterations were 58 ms on a shard loop, and 80 ms on a gateway loop.

| Suspect | Finding |
|---|---|
| Snapshots, the archive's files, the benchmark's queries | In none of the nine most frequent stacks |
| Safepoints | One over 15 ms, which the tracing caused |
| The revaluation pass | 19 of the 37 shard samples in those stacks. Fills and confirmations had 14, and the requirement after a pass 3 |
| The scheduler | The thread was runnable, but got 5 to 81% of a core. On a quiet host, iterations of 59 and 31 ms got 17% and 2% |
| The gateway's iteration | All parked requests of a member resume in one entry, at 74 to 95% of a core |

The pass's slices grow while it lasts, and up to 25 times after 250 ms. So a loop that waits for a core gets larger slices, and then a backlog of fills.

*A wrong lead:* the shard's queue had a p99 of 5 to 50 ms. That stage was recorded only for commands, such as the archive's checkpoints, so no credit request was in it.

## Measurement

`LockstepExchange` recorded the four shards' inputs for 8 s of the `tidemark` tape, with an entry each millisecond. One thread replayed them with the nodes' trap limits, and took each
entry's CPU time after the first 2 s. Other work on the machine moved the times by a factor of two, so the builds alternated. These are shard 0's entries in µs, in the best round of each of three runs:

| Build | Mean | p99 | Longest | All four shards, ms |
|---|---|---|---|---|
| Before | 122, 73, 111 | 908, 595, 828 | 2,516, 1,405, 2,108 | 1,960, 1,267, 1,735 |
| Step 1 | 99, 75, 127 | 841, 624, 1,013 | 1,785, 1,174, 2,095 | 1,975, 1,266, 2,039 |
| Steps 1 to 4 | 35, 42, 82 | 167, 209, 377 | 333, 551, 758 | 1,071, 895, 1,444 |

The checksum of all sent messages is the same before and after, also on the tapes of `price-move` and `market-maker-drain`.

| Step | Its own gain |
|---|---|
| 1. A pool finds a loan by a hint, and keeps the sum of its withheld credit | Within the noise. The two searches were 9% of the profile, and are now 2% of a smaller one |
| 2. A pass evaluates a `CreditFormula` for each account, and takes the gross margin from the member's totals | A shard's pass takes about 2 ms instead of 11, by the profiles' samples |
| 3. A large account has an `IncrementalCredit` | Shard 0's mean confirmation takes 0.9 µs instead of 1.9 |
| 4. The thread that writes a sealed archive segment computes its fingerprint | No fill takes 1.0 to 1.5 ms any more; one did for each 4 MiB |
| 5. While an engine is stale, only members with a changed pool are reviewed | Not timed afterwards. Each entry took 60 µs and allocated 140 KB |
| 6. The margin at a gateway's older terms uses the formula | The longest entry after a lower margin rate takes 18 and 23 ms instead of 37 and 41 |

A fill still takes 0.9 µs, nearly all of it cache misses. In `price-move`, an urgent pass and three times the fills give a p99 of about 0.6 ms.

Two traced runs of 40 s afterwards (2f3975b0) had 4.7 and 10.5 cores stolen, and both were overloaded, so they show no gain in latency. Shard loops still had iterations of up to 149 ms. In those
whose CPU time was sampled, the thread was runnable and got 1 to 19% of a core. The pass had 3 samples in each run, against 19 before. No quiet host was available.

## Rejected

| Option | Why not |
|---|---|
| Prefetching 32 formulas at a time | A tenth of the pass, or 2% of the shard |
| Summing the credits of a member's accounts as one linear form | Each leg's credit is rounded down, so the sum would not be exact |
| One structure for both the pass and the confirmations | On paper, three times the memory for each small account, and a pass is bound by memory |
| No slice in an entry with a credit request | It saves that request 0.03 to 0.15 ms |
| Blocking a bound of the freed margin at once, and refining it in slices | The bound is the member's gross margin, which would sweep its slices |

## Why `market-maker-drain` fails

At 90% it had 23,574 false rejects in 100,000, with 0.02 cores stolen. No part of the cause is in a shard, whose commits took 2.3 ms.

- *Not the allocation policy.* `benchmarks/run policies` gives 0.22 false rejects with commits of 2 ms, and 0.78 with 6 ms, on 3 s of that scenario.
- *Wrong guess: the 8 KiB that a leader applies in a poll.* The busiest gateway receives 10 MB/s, and 64 KiB gave no fewer rejects.
- **The busiest gateway's loop is saturated by applies.** Its commits take up to 500 ms, and admission control rejects. No run had a `credit_unavailable`.

| One unaudited run of 6 s each | Stolen cores | `overloaded` | Gateway's apply, mean ms | Commit, mean / p99 |
|---|---|---|---|---|
| 90% | 1.69 | 241,403 | 0.21 | 19.6 / 500 |
| 90%, 64 KiB a poll | 1.76 | 338,504 | 0.13 | 9.6 / 150 |
| 45% | 1.07 | 33,252 | 0.06 | 4.5 / 70 |
| 45%, 64 KiB a poll | 0.02 | 7,636 | 0.04 | 2.4 / 30 |
| 90%, no spreads | 0.03 | 24,347 | 0.03 | 2.1 / 10 |
| 90%, no spreads, 64 KiB a poll | 0.06 | 49,198 | 0.04 | 2.5 / 30 |

A large account keeps its [linear reserve](../docs/gateway.md#closes-of-a-hedge) only while that takes at most half of the idle slice. At 90% the slices are too small for it, so
orders, replaces and cancels compute the exact need over all 256 positions. In `LockstepExchange`, the gateways' CPU time for 250 ms of the tape then grows from 190 to 950 ms within 4 s,
while it stays constant on the ordinary tape. Releases take 24% of it, and new orders and replaces 24%. The hosts differed, so the table only supports this; the profile is the evidence.
