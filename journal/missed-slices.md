# Missed slices, and the parallel accept

**Misses stay above 1%, so they still set the p99.** No split of a tight limit avoids them, and the parallel accept fails its model check.
What did change: slices follow a moving market maker with half the misses, and limits need fewer messages.

## Classes

`policies --preset tidemark --seed 1 --duration 3 --commit-us 1000`, with a throwaway counter of each `PlaceOrder` and `CreditRequest`. Of 900,000 orders, before any change:

| Resource and owner | Larger than a 48th of the limit's room | Larger than the opening slice only | The slice was in use |
|---|---:|---:|---:|
| A market maker's limit | 7,209 | 7,382 | 4,522 |
| Another member's limit | 7,258 | 8,292 | 3,679 |
| A group's limit | 395 | 0 | 63 |
| Funds of market makers; of others | | | 50; 27 requests after a miss, of any cause |

So 4.3% of the orders miss a limit (3.2% of the credit checks, which include replaces), and 0.01% funds. The first column alone is 1.6%: those orders miss even if the engines
keep nothing. Longer tapes have larger limits, and miss 3.5% over 10 s.

## Options for the split

A run of 60 s takes 15 minutes, so these figures are from a throwaway model. It replays the generator's claims, fills and releases for each limit by itself, and moves lots
without delay. It ignores replaces, and gave 2.6% where real runs missed 1.8% of the checks, or about 2.5% of the orders.

- *Default*: seed 1, 60 s.
- *Drain*: `market-maker-drain`, 10 s.
- *Flat*: seed 7, 30 s, with half of the products split evenly over two engines, flatter activity (Zipf exponents of 0.5 to 0.7), sizes up to 40 with an exponent of 1.6, 4 positions an account and groups of 10 for 20% of the accounts.

Each cell has the misses in percent, the messages in 1,000 orders, and the *sweeps* in 100,000 orders. A sweep follows a miss at the engine. It takes two round trips to the shard, in which a cancel makes a false reject.

| Variant | Default | Drain | Flat |
|---|---|---|---|
| Before: reports after 16 to 1,024 misses, 100 ms apart | 2.62, 15, 0.0 | 25.1, 45, 0.0 | 8.3, 135, 0.3 |
| No reports | 5.78, 8, 0.0 | | |
| **A report every 16 misses** | 2.45, 20, 0.0 | 12.0, 72, 0.0 | 8.1, 149, 0.3 |
| **The same, 20 ms apart** | 2.45, 20, 0.0 | 9.6, 72, 0.0 | 8.1, 149, 0.3 |
| **Only recalls of what is lacking, largest excess first** | 2.63, 13, 0.0 | 25.2, 38, 0.0 | 8.3, 115, 0.3 |
| All three, with a tolerance of 30%: nearly the chosen policy | 2.41, 12, 0.1 | 8.6, 54, 0.0 | 7.9, 79, 0.4 |
| That with a reserve of 1.5 times the peak, not 2 | 2.37, 11, 0.2 | 8.2, 46, 0.0 | 7.8, 55, 0.8 |
| That with a report every 8 misses: 15,000 pools instead of 9,000 | 2.17, 17, 0.2 | 6.3, 57, 0.2 | 7.5, 73, 1.1 |
| Only opening shares by the gateways' carried positions | 2.47, 14, 0.0 | | |
| Only engines that open with 25%, and keep 15% | 2.04, 55, 3.9 | | |
| Early reports, carried positions, and 30% or 100 lots at the engines | 1.71, 15, 1.3 | 9.6, 54, 2.8 | 6.7, 56, 4.1 |
| Engines with 10% or 120 lots, and an oracle of each member's orders by gateway | 1.42, 51, 1.4 | | |
| The same oracle, and a report of every miss | 1.21, 99, 36 | | |

Even the oracle misses over 1%. Between 1.7% and 2.4% the p99 is a miss either way, so the smaller reserves would buy almost no latency with false rejects and a new `OpeningRule`. They were not adopted.
The default tape has about 12 misses for each limit in 60 s, spread over 48 gateways, so little can be learned from them.

The production state machines, 3 s, seed 1:

| Tape | Misses, % | Requests in 1,000 | Messages in 1,000 | p99, ms |
|---|---|---|---|---|
| Default, commits of 1 ms | 4.31 to 4.20 | 3.7 to 4.2 | 22.1 to 20.5 | 3.80 to 3.78 |
| Drain at 90%, commits of 2 ms with stalls | 23.1 to 12.4 | 8.8 to 11.7 | 99 to 126 | 36.6 to 34.5 |

With the later changes for funds, the drain has 10.9 requests in 1,000 orders (seed 12, no stalls), which is above the earlier target of 10.

Wrong guesses:

- *A Bayesian estimate of each gateway's rate beats the square-root step.* Both gave 1.67%.
- *An engine needs its peak use plus the largest order, not twice the peak.* That gave 14 sweeps in the drain instead of 2.8, for 9.0% of misses instead of 9.6%.

## The parallel accept

A miss takes the engine's commit and then the gateway's. The proposal was to respond once the undecided order and the reservation have committed, before the gateway has
logged the reservation. Funds and lots are then durable, but the response is also an account event, and its sequence number is not. `model/run --trace accept/` has the counterexamples.

| Design | Counterexample |
|---|---|
| The response takes the next sequence number, and only if all earlier events have committed | The client gets `accepted` as event 1. The leader fails. Its successor first logs a fill from another engine as event 1, and the client drops that fill as a duplicate |
| The response has no number, and the client drops the logged one | The same steps: the client sees `accepted` and then `filled`, but the log and every other client have the reverse order |
| The order's own entry sets the number aside | Events stay in order. But a committed fill from another engine cannot be delivered until this engine has decided, so one engine's outage stops the account's events. A timeout cannot reject, because an earlier leader may have accepted |

A new leader cannot know whether its predecessor has responded. So it must either keep the number free or risk using it twice.

Two designs were judged on paper only:

- **A notice that is no event** weakens nothing, but no existing client would take it as the response, so the accept would be as late as before.
- **The engine's leader grants lots from memory,** and the gateway logs the grant. The events need no change. But a new leader of the engine must count all its lots as spent until every gateway has
  reported, so the loss of a gateway together with that leader would stop all misses at the engine until the fence. It also needs the leader to decide ahead of its unapplied entries.

## False rejects

Without stalls the simulated runs had 0 to 0.2 in 100,000. With stalls nearly all are requests that were cancelled while their account waited for **funds**; none waited for lots.

| Class | Seen | Remedy |
|---|---|---|
| A stall in the first 100 ms, while the busiest gateway still has an even share | 116 of 130 in two runs of the two smallest market makers | None: the opening data does not name that gateway |
| One order that is about as large as its slice, during a stall | The rest | A larger even share |

Options for funds. *Makers* is four runs of 8 s at full size, with commits of 2 ms, stalls, and only the orders of the two smallest market makers.
*Small* is the hedged tape of `AllocationPolicyTest`, with 12 seeds. A single stall decides much of a count of false rejects, so the misses are the better guide.

| Variant | Makers: misses | False rejects | Requests in 1,000 | Small: requests in 1,000, mean and worst seed |
|---|---:|---:|---:|---|
| Before: up to 60% divided by demand | 342 | 84 | 10.9 | 10.6, 12.5 |
| 50%, and a report at a change by half, not a third | 286 | 54 | 9.7 | |
| The same, and a busy slice asks at 2/3 of its level, not 3/4 | 300 | 59 | 8.6 | 8.1, 9.1 |
| The same with 40% | 240 | 52 | 8.3 | 7.9, 8.6 |
| The same with 50%, and a pool of 15%, not 20% | 251 | 57 | 7.9 | 7.6, 8.6 |
| **40%, a pool of 15%, and every slice asks at 5/8 of its level** | 189 | 50 | 7.8 | 7.9, 8.7 |

The row with 40% was chosen first, and failed `hedgedMarketMakersHaveNoFalseRejects` in the drain: an order of 119 million cents met a quiet slice that fills had lowered to 111 million, and was cancelled 10 ms later.
A quiet slice asked only at half its level, although its dips are mostly permanent. The last row lowers such misses from 106 (before) to 76 in 40 seeds. One of those 40 still has a false reject, and two had before.
The groups of a trial share one random generator, so any new message can make that test's single seed fail.

- A pool of 10% cut the misses by a quarter, but caused sweeps and 83 false rejects instead of 65 with commits of 12 ms.
- An allowance of twice the level saved 60% of the returns and no miss. It would loosen the shard's bound.
- **Letting a funded order pass a parked one in another contract** was my first guess at the largest class. A prototype gave 87 false rejects against 84 with the larger even share, 94 against 122 without it,
  and 43 against 65 with commits of 12 ms. It would change which order of an account is denied, and needs order ids out of sequence, so it was dropped.

## CPU time

| Change | Gain |
|---|---|
| An engine prefetches the levels that replaces and cancels touch, and a new order reads two flags instead of two maps | 5.5% of an engine, with both versions alternating every 1,000 entries in one JVM on a busy machine |
| A claim or release of lots keeps no forecast, and touches 48 bytes of its slice instead of four cache lines | Not measured by itself |
| A slice that no message has named takes 33 bytes of a snapshot instead of 152 | |
