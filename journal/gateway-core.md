# The gateway's core

**Target.** A third of the CPU time of 0.4.0, which is 2.2 µs an order in `benchmarks/run state-machines`, against 5.4 µs before this work (98d9b3ac).
A prototype with flat rows, its own slices and channels, and a constant cap for the close reserve had taken 1.5 µs. **The target is missed.**

## Result

`benchmarks/run state-machines --rounds 2` of both builds ran at the same time on a quiet machine, three times, with a node's compiler flags. Under 0.01 cores were stolen.

| Build | A gateway's µs for an order, in the six rounds | Median |
|---|---|---|
| 0.4.0 | 5.99, 5.84, 8.64, 6.91, 6.14, 6.24 | 6.2 |
| 55d999dd | 4.90, 5.07, 5.39, 5.18, 5.45, 5.62 | 5.3 |

That is **0.85 of 0.4.0**, and not 0.33. Against 98d9b3ac, a slightly later build took 0.80, 0.95, 0.91 and 0.92 in four such rounds on a busy machine. The steps below multiply to about 0.8. Other changes added work to the
gateway between them, and the third step partly removes such work. The earlier 5.4 µs, against 6.8 for 0.4.0, were measured without those flags. These figures do not fit together exactly, and the difference was not traced.

## Method

Every step keeps the outputs and the bytes of the snapshot, so the previous build is its test.

- **The tape.** The logs of the 48 gateways of `state-machines` were recorded once. One JVM with a node's compiler flags replays them in several builds, each with a class loader, which take turns
  after every 50 ms of log. The snapshots' checksums were equal in every round. A separate mode also compares a checksum of all events, messages and deadlines after each 50 ms. It ran for the steps after 57cd86c8.
- **Faults.** Both builds run the same seeds of the simulator. A hash covers each gateway entry, its output and its next deadline, and every 64th snapshot. It was equal in 16 seeds for each step, and in 30 more from c5814c37 to 1c408c8a.

The machine was shared: the same build took 4.1 to 16.7 µs an order in different rounds. Two copies of one build differed by 1 to 2% within a round, so only ratios count, and none under 3%.
In the mode *48*, all gateways take turns after each entry, as in the benchmark. In the mode *5*, five or six do, as on a leader's loop.

## The profile before

| Part | Share |
|---|---|
| Prefetching of the gateway's state | 25% |
| Close reserves, without that prefetching | 23% |
| Slices | 5% |
| Unpacking of entries, and prefetching of channels | 7% |
| Decoding, checks, lifecycle, events, messages and timers | 40%, with no method above 2% |

Large accounts, which hold 210 contracts on average, send 74% of the new orders. Most others come from hedged accounts with about ten contracts, whose state is not in any cache. An order causes 0.52 passes over a
portfolio, with 12 contracts in all. In 84% of the passes the margins had changed since the account's last resize, so **a cache of the result would rarely hit**.

## Steps

Each ratio is against the build before that step, in three or four rounds.

| Step | Mode | Ratio |
|---|---|---|
| `OrderedLots`: one flat row for each account and contract, whose index the order stores. It replaces two sorted stores and the second copy of the held lots | 48 | 0.93 to 0.97 |
| Prefetch of marks, bounds and unconfirmed requests; a pass that touches less scratch memory | 48 | 0.95 to 0.96 |
| Prefetch of each account once, without decoders | 48 | No gain |
| Spreads found by bit sets instead of a sort; contracts in an array | 48, 5 | 0.93 to 0.97 |
| **These four (57cd86c8)** | 48, 5 | **0.84 to 0.88** |
| One path with `Requirement` and `Outcome`, polled claims, one clock (efce5bd8) | 5 | 0.96 to 1.03 |
| One bound for the age of all marks; no pass over the opening orders for a close with a lease; no copy for a confirmation (1c408c8a) | 5 | 0.91 to 0.97 |
| `ReserveState` as an object of its own, for readability | 48 | 0.98 to 1.03 |

## What gained too little

None of these is in the repository.

| Experiment | Mode | Ratio |
|---|---|---|
| Orders as rows of 128 bytes in one static array, read without bounds checks. A rewrite by the compiler's tree API made it, as an upper bound for flat orders | 48 | 0.96 to 0.99 |
| The same | 5 | 0.97 to 1.04 |
| A pass without branches on the signs of lots, and with each contract's margins and terms in one row | 5 | 1.01 to 1.03 |
| Prefetch of a cancel's account and of the lot margin | 48 | 0.97 to 1.03 |
| No call of any idle component in an entry, as an upper bound for one flag that skips them | 48 | 0.96 to 1.00 |
| No pass if the lots and margins equal those of the previous one, with a calculator for large accounts. On the tape of `market-maker-drain` at 90% | 5 | 0.97 to 0.99 |
| No prefetching at all | 48; 5 | 1.26 to 1.28; 1.03 to 1.08 |

- **Orders stay objects.** Their loads were 3% of the profile, and the flat rows gained about that. A row's index has no type, and every class would need the table. The collector moves the array, so the rows
  were aligned in only some rounds, which made no visible difference. [An earlier attempt](gateway-speed.md#third-pass-a-replica-with-cold-caches) had the same result.
- Flat accounts and unconfirmed requests were not built. Their loads are 3% and 1% of the profile. An account's own limits can be fields of `AccountState`, checked against the `Requirement`.
- The guess that mispredicted branches slow a pass was wrong. Its samples are spread evenly over its instructions.
- A follower can skip nothing. It needs the events and the unacknowledged messages after a failover, and only the leader forwards requests anyway.

## What stands in the way

Close reserves still take a fifth of the time, about 0.8 µs, which the prototype did not have. With equal results, a small account needs a pass for nearly each order, its end and its fill. So
the next large gain needs another rule, such as a bound that stays valid while the marks move within a band. Prefetching takes a quarter, and the rest has no peak.

**`market-maker-drain` is not fixed.** While its slice is short, a large account [leaves the linear bound](short-shard-entries.md#why-market-maker-drain-fails), and each request and release computes its need over all contracts.
Skipping the pass over the held lots gained little, because the ordered lots and the spreads are evaluated each time too. One resize at the end of an entry, instead of one for each release, changes the events' amounts and was not tried.
