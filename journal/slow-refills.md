# Moving credit when a hop takes 20 ms

## Problem

The [first policy](allocation-policy.md) was tuned at 5 ms a hop. With 204 processes on one machine a hop takes 12 to 20 ms,
commit included. There the drain at 90% had a p99 of 330 ms, and `price-move` had 2.9% of its orders cancelled while parked.
Those count as false rejects. A member at 130% of its credit waited up to 0.84 s for its rejects.

Unless a command is given, the figures are from a throwaway driver of the full-size state machines, without replication. A hop
takes the stated time on average, and one entry in a hundred is two hops late. Waits are for credit, in ms. The constants were
tuned on seed 1. Each figure is one run, so differences of about 10 ms, or between small counts, prove nothing.

## Causes

1. **A busy gateway got only a third of the pool.** A request stated the first parked claim and not the queue behind it. In the
   drain at 90% the queue reached 15,000 orders, while 10% of the equity idled at other gateways and 3% in the pool.
2. **A sweep did not end.** At the open of `price-move`, 48 inflated forecasts emptied the pool, and the next miss swept it. At
   allowance zero each release travels through the ledger, which adds two hops to a quote that lives for 200 ms. That kept the
   pool short for the rest of the tape. The guess that late releases alone were the cause was wrong: at 20 ms a hop they take the
   market maker from 70% to 84%. The generator is unchanged.
3. **Each queue was held to the bound of the whole exchange,** so 48 queues could each wait for all of it.
4. **A withdrawal reset a busy slice to an even share.** An account with most of a small member's orders then missed.
5. **The park timeout was shorter than a race,** which takes three round trips and the slowest of 48 gateways twice.
6. **Under tight limits,** each of the market maker's 6,144 limit slices started at about its mean use, and had to ask. The false
   rejects were first orders of 80 to 100 lots on a group's slice of 64 to 88.

## Result

Seed 5, commit cc74ff1 against a8b7a9a. "Its orders" means that the other members sent only their aggressive orders.

| Workload | Hop, ms | Figure | Before | After |
|---|---:|---|---:|---:|
| Drain at 90%, its orders | 16 | p99 / longest wait | 143 / 186 | 57 / 81 |
| `price-move`, its orders | 20 | Market maker's requests cancelled while parked | 11,802 | 25 |
| Drain at 130% | 8 | Longest wait; cancelled while parked | 659; 2,609 | 183; 0 |
| Ordinary traffic at 130%, its orders | 6 | Longest wait; `credit_unavailable` | 1,567; 6,344 | 433; 963 |
| `position-limit-race` | 20 | `credit_unavailable`, of 3,832 losers | 874 | 41, and 0 with the lease sample below |
| `transfers` | 20 | `credit_unavailable` | 15 | 0 |

`benchmarks/run policies --preset tidemark --duration 3 --seed 7 --policies demand-weighted --parking true`, with:

| Options | False rejects per 100,000, before / after | p99, ms, before / after |
|---|---|---|
| `--scenario market-maker-drain --utilization 70 --round-trip-us 10000` | 0 / 0.1 | 68 / 47 |
| The same at 90% | 0.1 / 0 | 91 / 57 |
| The same at 130%, with `--round-trip-us 3000` | 22.9 / 0 | 455 / 111 (commit 3fe0825) |
| `--scenario price-move --round-trip-us 10000` | not measured / 5.1, and none of the market maker (commit 3fe0825) | not measured / 17 |

At that round trip of 10 ms, an answer from the slice takes 17 ms and a refill about 32 ms.

## What each part gains

Each row removes one part from the new policy (seed 5, the market maker's orders).

| Without | Drain at 90%, 16 ms: delayed, %; p99 | At 97%, 12 ms: p99 / longest | `price-move` at 80%, 20 ms: cancelled | Ordinary at 130%, 6 ms: `credit_unavailable` |
|---|---|---|---:|---:|
| Nothing | 32; 57 | 54 / 70 | 58 | 0 |
| The queue in the request | 39; 69 | | | |
| Forecasts granted in full | 54; 51 | | | |
| A new request at fourfold demand | 31; 68 | | | |
| Back orders | 31; 46 | 73 / 103 | 53 | 0 |
| The delay of a sweep | 32; 51 | 50 / 68 | 58 | 8,012 |
| The holder's demand as the floor of a trim | 34; 55 | 62 / 88 | 82 | 3 |
| The reserve for price changes | 32; 58 | 56 / 85 | 120 | 3 |
| The last four together | | 73 / 99 | 107 | 2,858 |

The first row's last three columns ran with a park timeout two refill times longer, which was not kept. No single part explains the
gain in the drain: the queue and the forecast each lift the cap of a third of the pool. The last four gain nothing at 90%, and
were nearly removed for that. They matter only closer to the limit.

Without the proportional budgets, ordinary traffic at 130% has a longest wait of 752 ms instead of 433, and 6,753
`credit_unavailable` instead of 963.

Tight limits (`--limit-room 0`, 8 ms a hop, the orders of the market maker and of grouped accounts among 900,000):

| Version | Requests | Cancelled while parked |
|---|---:|---:|
| First policy | 16,681 | 22 |
| New policy | 8,153 | 4 |
| Without the double share of a gateway that carries a position | 9,032 | 13 |
| With the shares and thresholds of funds | 21,454 | 22 |
| With the peak claim decaying by 1/16, not 1/128 | 8,062 | 4, and 35% more misses |

The double share assumes that accounts mostly trade what they carry, as 90% of the generated orders do.

## What failed (seed 1)

- **Lending three quarters of the funds at the open** halved the rejects of small members in `transfers` (23 to 11), and tripled
  those of leveraged members in `price-move` (47 to 150).
- **Lending 95% of a group's limit** halved its misses, but each then needed a sweep: 27 rejects instead of 16.
- **Shares weighted by each holder's frozen amount** changed no figure, because the forecast already exceeds them.
- **Larger refills or an earlier low-water mark for funds** did not lower ordinary members' rejects: 33 to 51 against 34, over 20
  seeds at 8 gateways. The first policy had 32.
- **Serving the queues by smallest forecast, not by age,** raised the longest wait at 130% from 176 to 263 ms.
- **Leaving holders with a backlog out of the bound** was not enough for evenly spread overload (718 ms), and repeats the
  [earlier mistake](shortage-bound.md) of assuming that a grant is used.
- **One budget at a time** left waits of 219 ms at 8 gateways, because the next budget began when its first claim was already
  overdue. A new one now begins as soon as the last is used up.
- **The largest recent claim granted in full** emptied a small pool after one large order, and an engine's top-up then failed
  (`ExactCreditTest`). It now counts up to an even share.
- **A longer park timeout** left the 41 timeouts of the race unchanged. Their gateway had probably never asked for credit, so it knew no
  refill time. Gateways now also sample it from the answers to their lease requests.

## Not built

- **A cancel that waits behind its own parked order.** The order would be accepted and then cancelled, which would remove nearly all
  remaining false rejects from the count. But it could trade after the gateway had received its cancel, and the client would gain
  nothing.
- **Replaces that overtake the queue.** The market maker's replaces were rejected only after waits of 250 ms, which no longer occur
  within its credit.

## What is left

- Leveraged members in `price-move` have 5% of headroom. A slice is then one or two orders, and a busy account's late releases can
  exceed the headroom. The tape also cancels every bid before the move, so a miss in the last refill time before it is a reject.
- A small member's busiest account can empty an opening slice within one refill time. At 3,000,000/s and 10 ms a hop, small members
  had 52 rejects in 4.5 million orders on seed 1, where the first policy had 49 at 8 ms. On seed 5 they had 1 in 6 million, against 2.
  So the 1.5 to 2.8 per 100,000 of [real runs](scale-out.md) are not shown to be lower.
- A member at 130% on all gateways at once still gets `credit_unavailable` for up to 2.5% of its rejects.

## The ledger's garbage

The first fill under a member's limit created a pool with 48 loans, which survived the young collections of a ledger node. Such a
limit now stores one `long` per gateway until it needs a message. Together with the larger opening slices, that cut the four shards'
allocation in the first 4 s of ordinary traffic from 50 to 14 MB. Pauses were not measured.
