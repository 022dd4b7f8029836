# Slices of position limits at the engines

## Problem

With limits of about twice the peak use, release 0.1.0 wrongly rejected 6.7% (`--limit-room 1`) to 21% (`--limit-room 0`) of
orders at full size. A gateway's slice held a few orders at most. A miss waited for the ledger, the account's later orders
waited behind it, and their cancels arrived first. The old default workload hid that with room for 16 large orders on every
gateway. Commit ee072e1 replaced it. The new tape also has three requests for each order instead of two, and one gateway
carries 9% of all orders, so no figure here compares with an earlier one.

## Choices

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who owns the lots of a forwarded order | The engine, which gets them back at the cancel itself | Moving them to the gateway's loan: one ledger message for each miss, and releases come back to the engine three hops later |
| How an order records its sources | One number, the first lots that the gateway covers, for the member's and the group's limit together | One number for each limit: it saves the member's slice at the engine only when a group alone misses |
| Who reports demand | The engine, which sees every miss, in one message for all gateways | Requests from gateways: 24,576 slices of market makers alone, against a budget of 3,000 requests a second |
| Denials of lots | Asked for again each time | Remembered: a cancel and the next order can outrun the revocation |
| An order that lacks funds and local lots | Sent to the engine to get the reason that takes precedence | Rejecting it for funds at once, which would change documented reason codes |

## Simulated time

`benchmarks/run policies --preset tidemark --seed 72 --duration 3 --hindsight`, with the options shown. It runs the production
state machines with a delay in place of replication, and has no CPU cost or pause. Tuning used seed 1. Each cell gives commits
of 2 ms / 6 ms. False rejects are per 100,000 new orders, and include replaces.

| Tape | False rejects | Worst market maker | Forwarded, % | Requests per 1,000 | p99, ms |
|---|---|---|---|---|---|
| Default | 0.44 / 4.9 | 1.9 / 33 | 5.4 / 5.8 | 5.1 / 5.3 | 11.3 / 34 |
| `--limit-room 16` | 0.44 / 4.8 | 1.9 / 33 | 0 / 0 | 3.5 / 3.6 | 6.1 / 19 |
| `--limit-room 1 --quote-lifetime-ms 30` | 0.56 / 28 | 2.8 / 208 | 0.32 / 0.40 | 4.2 / 4.3 | 6.4 / 20 |
| `--limit-room 0 --quote-lifetime-ms 30` | 1.3 / 40 | 5.5 / 307 | 13 / 14 | 7.9 / 8.0 | 12.4 / 38 |
| `--limit-room 16 --quote-lifetime-ms 30` | 0.56 / 28 | 2.8 / 208 | 0 / 0 | 4.1 / 4.2 | 6.1 / 19 |
| `--scenario price-move` | 2.1 / 50 | 8.8 / 254 | 5.3 / 5.7 | 5.8 / 6.2 | 11.3 / 35 |
| `--scenario market-maker-drain --utilization 90` | 0.67 / 1.8 | 0 / 0.28 | 24 / 25 | 5.8 / 5.6 | 12.9 / 45 |
| `--scenario opening-burst` | 0.33 / 21 | 0 / 43 | 5.1 / 7.3 | 2.0 / 2.2 | 11.3 / 36 |

Tight limits now add almost no false rejects: roomy limits have the same count. What remains are waits for **funds**. A large
quote of a small market maker exceeds a 48th of its free funds, waits a round trip, and can lose to its cancel.

The default misses the target of 99% local decisions, so its p99 is that of the forwarded path. The best fixed split with
hindsight misses 0.15 to 0.18%, and 1.1% with `--limit-room 0`. That split gives the engines nothing, and on a tape of seconds it
knows each of the few orders that most slices ever see. The forwarded path was not shortened.

## What each part gains

Default tape, seed 1, commits of 6 ms, 3 or 4 s, one run each.

| Step or variant | False rejects | Forwarded, % | Messages per 1,000 |
|---|---|---|---|
| Engine slices alone, with a reserve of three times the peak use | 540 | 6.6 | 88 |
| A replace passes another order's wait for funds | 12.6 | 7.2 | 101 |
| Funds remember their peak demand for a second (dropped) | 4.3 to 5.9 | 7.2 | 104 |
| The same, without reports of misses | 4.3 | 14.3 | 55 |
| The same, with reports and a reserve of twice the peak use | 4.3 | 5.8 | 57 |
| The same, with a quarter instead of half at the engines at the open | 11.8 | 4.6 | 161 |
| Funds forecast from gross demand instead of memory (chosen) | 5.6 | 5.8 | 53 |

Wrong guesses:
- I expected the remaining false rejects at the engines. Nearly all were replaces in a gateway's queue for funds, because a
  quote's cancel often follows a replace within milliseconds.
- Remembering the peak demand for funds raised the drain's p99 from 43 to 183 ms: every gateway that had been busy kept its slice.
- Capping a refill's peak claim at an even share, and letting a trim take it, changed nothing (19.8 against 20.7 and 20.0).
- A larger reserve feeds itself. With `--limit-room 0`, three times the peak use forwarded 30% of orders and twice 14%, for 28
  and 32 false rejects.

## Real processes

One 32-core virtual machine, `benchmarks/run load --preset tidemark --nodes 3`, one run each. **No run meets the target for false rejects.**

At 300,000 orders/s for 10 s (commit 16d3d7e, seed 71) the cluster did not keep up with the new tape, even with `--limit-room 16`:
p99 was 1.2 to 2.8 s, with elections, and 18 to 33% false rejects. The default tape and the opening burst did not finish within 100 s. The 7%
move took 2.7 s to bind, and the drain had 17% false rejects. All 8 limit races accepted exactly the limit. The cause of the overload is not diagnosed.

At `--rate 60000 --duration 5` (commit 3963fcf, seed 73), on a host whose CPUs were contended:

| Tape | False rejects per 100,000 | Slice hits, % | Requests per 1,000 | p50 / p99, ms |
|---|---|---|---|---|
| Default | 240 | 94.0 | 20 | 8.2 / 55 |
| `--limit-room 16` | 102 | 99.4 | 17 | 5.5 / 28 |
| `--limit-room 1 --quote-lifetime-ms 30` | 136 | 99.3 | 19 | 3.4 / 16 |
| `--limit-room 0 --quote-lifetime-ms 30` | 711 | 82.8 | 27 | 5.7 / 62 |
| `--limit-room 16 --quote-lifetime-ms 30` | 212 | 99.4 | 17 | 5.9 / 37 |
| Drain at 90% | 2.3 | 77.7 | 16 | 7.4 / 37 |

A lower rate is not easier for funds: equity follows the peak use, while the largest order stays the same.

## Deleted

The comparison of six policies and its interface were last in commit 05f879e. With them went the gateways' requests, trims,
remembered denials and reservations for limits. That comparison once failed to drain its channels after a tape with tight limits.
The cause was not found before its rules were removed; `creditStopsMovingWhenOrdersStop` now requires silence after such a tape.
