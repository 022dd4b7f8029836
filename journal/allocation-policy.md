# Allocation policy

## Problem

A market maker sends 80% of its orders through one gateway and switches gateway every 250 ms. Its funds and its 128
position limits are then all in the wrong place at once. The targets are under 1 false reject in 100,000 at 70% and 90% of
its credit, 99.9% local answers in ordinary traffic, and under 10 ledger requests per 1,000 orders.

## The current policy

`benchmarks/run policies --preset tidemark --duration 3 --seed 7 --scenario NAME --utilization N`, at commits a8b7a9a and 3fe0825,
after the [changes for slow refills](slow-refills.md):

| Workload | Round trip, µs | Policy | Parking | False rejects per 100,000 | The same, market maker | Slice hits, % | Requests per 1,000 | p99, ms | p99.9, ms |
|---|---:|---|---|---:|---:|---:|---:|---:|---:|
| Drain at 50% | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9780 | 3.8 | 7.6 | 12.6 |
| Drain at 70% | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.9999 | 4.6 | 1.6 | 1.7 |
| Drain at 70% | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9828 | 4.0 | 7.4 | 13.4 |
| Drain at 80% | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9845 | 4.2 | 7.8 | 13.1 |
| Drain at 90% | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.9980 | 4.9 | 1.6 | 1.7 |
| Drain at 90% | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9819 | 4.2 | 8.9 | 14.2 |
| Drain at 95% | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9624 | 4.2 | 12.1 | 18.9 |
| Drain at 98% | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.8516 | 4.7 | 18.7 | 30.1 |
| Drain at 100% | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.5133 | 6.3 | 35.7 | 46.5 |
| Drain at 130% | 3000 | demand-weighted | yes | 0.0 | 0.0 | 97.8449 | 13.7 | 111.1 | 126.9 |
| Drain at 70% | 100 | demand-weighted | no | 0.1 | 0.3 | 99.9999 | 4.6 | 1.6 | 1.7 |
| Drain at 70% | 3000 | demand-weighted | no | 689.1 | 1720.2 | 99.2686 | 4.1 | 6.0 | 6.1 |
| Drain at 90% | 100 | demand-weighted | no | 84.6 | 211.0 | 99.9095 | 4.9 | 1.6 | 1.7 |
| Drain at 90% | 3000 | demand-weighted | no | 1240.1 | 3094.5 | 98.6866 | 4.3 | 6.0 | 6.1 |
| Drain at 50% | 3000 | shrinking-allowance | yes | 0.4 | 0.0 | 99.5892 | 19.2 | 27.3 | 31.8 |
| Drain at 70% | 3000 | shrinking-allowance | yes | 0.4 | 0.0 | 99.6282 | 18.5 | 29.8 | 33.6 |
| Drain at 80% | 3000 | shrinking-allowance | yes | 0.7 | 0.0 | 99.6535 | 18.4 | 31.9 | 36.5 |
| Drain at 90% | 3000 | shrinking-allowance | yes | 0.6 | 0.0 | 99.6655 | 18.5 | 32.3 | 38.0 |
| Drain at 95% | 3000 | shrinking-allowance | yes | 0.7 | 0.0 | 99.6682 | 18.5 | 33.1 | 38.4 |
| Drain at 98% | 3000 | shrinking-allowance | yes | 0.4 | 0.0 | 99.6653 | 18.8 | 33.4 | 37.9 |
| Drain at 100% | 3000 | shrinking-allowance | yes | 0.6 | 0.0 | 99.2644 | 21.1 | 33.0 | 42.2 |
| Ordinary | 3000 | demand-weighted | yes | 0.0 | 0.0 | 100.0000 | 0.6 | 6.0 | 6.1 |
| Ordinary, `--limit-room 0` | 3000 | demand-weighted | yes | 0.6 | 0.0 | 99.9840 | 8.7 | 6.0 | 6.7 |

`shrinking-allowance` grants even shares. It now also has the whole queue in each request, back orders and trims, which took it
from 140 false rejects to under 1. Against it, demand weighting saves about three quarters of the requests, and shortens the waits
except at 100%. Without parking the current policy is worse than the first at 90%. An answer from the slice has become 1.5 ms faster
at 3 ms, for reasons outside the policy.

The rest of this entry describes the first policy, up to commit cc74ff1.

## Result

Six policies, each adding one mechanism to the one before (`PolicyVariant`). `shrinking-allowance` is the Lustre policy
that the design started from, with grants of an even share. `demand-weighted` is ours.

`benchmarks/run policies --preset tidemark --duration 3 --seed 7 --scenario market-maker-drain --utilization 70` (and 90):
900,000 orders on the simulated 68 groups. The constants were tuned on seed 1. False rejects are decided from the history.

| Credit used, % | Round trip, µs | Policy | Parking | False rejects per 100,000 | The same, market maker | Slice hits, % | Requests per 1,000 | p99, ms | p99.9, ms |
|---:|---:|---|---|---:|---:|---:|---:|---:|---:|
| 70 | 100 | static-split | no | 28602.0 | 69535.2 | 69.4821 | 0.0 | 1.6 | 1.7 |
| 70 | 100 | static-split | yes | 28937.1 | 69278.4 | 69.9104 | 0.0 | 235.1 | 401.6 |
| 70 | 100 | refill-on-miss | no | 7702.3 | 19192.8 | 91.6795 | 14.0 | 1.6 | 1.7 |
| 70 | 100 | refill-on-miss | yes | 825.4 | 2060.0 | 98.6092 | 10.9 | 673.2 | 878.2 |
| 70 | 100 | early-refill | no | 3664.1 | 9146.8 | 95.8866 | 29.1 | 1.6 | 1.7 |
| 70 | 100 | early-refill | yes | 0.0 | 0.0 | 99.2039 | 32.3 | 214.8 | 240.1 |
| 70 | 100 | shrinking-allowance | no | 634.4 | 1583.8 | 99.2284 | 29.9 | 1.6 | 1.7 |
| 70 | 100 | shrinking-allowance | yes | 0.0 | 0.0 | 99.8069 | 30.1 | 2.3 | 6.5 |
| 70 | 100 | requote-allowance | no | 634.4 | 1583.8 | 99.2284 | 29.9 | 1.6 | 1.7 |
| 70 | 100 | requote-allowance | yes | 0.0 | 0.0 | 99.8069 | 30.1 | 2.3 | 6.5 |
| 70 | 100 | demand-weighted | no | 10.4 | 26.1 | 99.9875 | 3.6 | 1.6 | 1.7 |
| 70 | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.9984 | 3.6 | 1.6 | 1.7 |
| 70 | 3000 | static-split | no | 28622.6 | 69575.7 | 69.4651 | 0.0 | 7.5 | 7.6 |
| 70 | 3000 | static-split | yes | 28871.0 | 69292.8 | 69.8966 | 0.0 | 180.7 | 338.7 |
| 70 | 3000 | refill-on-miss | no | 13197.3 | 32854.3 | 85.9614 | 10.4 | 7.5 | 7.6 |
| 70 | 3000 | refill-on-miss | yes | 9384.7 | 23420.5 | 97.5331 | 5.7 | 2008.0 | 2009.1 |
| 70 | 3000 | early-refill | no | 10161.8 | 25358.7 | 89.1465 | 18.6 | 7.5 | 7.6 |
| 70 | 3000 | early-refill | yes | 124.3 | 309.8 | 99.3273 | 24.3 | 563.6 | 1450.2 |
| 70 | 3000 | shrinking-allowance | no | 9807.7 | 24474.7 | 89.5104 | 19.0 | 7.5 | 7.6 |
| 70 | 3000 | shrinking-allowance | yes | 139.6 | 347.8 | 99.3354 | 23.9 | 476.3 | 608.7 |
| 70 | 3000 | requote-allowance | no | 9807.7 | 24474.7 | 89.5104 | 19.0 | 7.5 | 7.6 |
| 70 | 3000 | requote-allowance | yes | 139.6 | 347.8 | 99.3354 | 23.9 | 476.3 | 608.7 |
| 70 | 3000 | demand-weighted | no | 560.1 | 1398.2 | 99.4056 | 3.4 | 7.5 | 7.6 |
| 70 | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9870 | 3.2 | 11.2 | 19.9 |
| 90 | 100 | static-split | no | 29395.1 | 71404.1 | 68.6552 | 0.0 | 1.6 | 1.7 |
| 90 | 100 | static-split | yes | 29779.3 | 71277.1 | 69.0063 | 0.0 | 101.8 | 154.9 |
| 90 | 100 | refill-on-miss | no | 10579.1 | 26361.8 | 88.5753 | 13.8 | 1.6 | 1.7 |
| 90 | 100 | refill-on-miss | yes | 1052.1 | 2625.1 | 98.3854 | 12.2 | 880.8 | 1096.8 |
| 90 | 100 | early-refill | no | 8192.1 | 20442.2 | 90.9200 | 27.6 | 1.6 | 1.7 |
| 90 | 100 | early-refill | yes | 280.3 | 699.5 | 98.4502 | 33.3 | 551.0 | 666.4 |
| 90 | 100 | shrinking-allowance | no | 3626.6 | 9049.5 | 95.9761 | 28.9 | 1.6 | 1.7 |
| 90 | 100 | shrinking-allowance | yes | 0.0 | 0.0 | 99.3785 | 31.8 | 109.5 | 151.9 |
| 90 | 100 | requote-allowance | no | 3626.6 | 9049.5 | 95.9761 | 28.9 | 1.6 | 1.7 |
| 90 | 100 | requote-allowance | yes | 0.0 | 0.0 | 99.3785 | 31.8 | 109.5 | 151.9 |
| 90 | 100 | demand-weighted | no | 21.8 | 54.3 | 99.9755 | 4.1 | 1.6 | 1.7 |
| 90 | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.9970 | 4.1 | 1.6 | 1.7 |
| 90 | 3000 | static-split | no | 29405.8 | 71405.2 | 68.6451 | 0.0 | 7.5 | 7.6 |
| 90 | 3000 | static-split | yes | 29693.6 | 71331.7 | 68.9807 | 0.0 | 109.6 | 235.8 |
| 90 | 3000 | refill-on-miss | no | 14897.7 | 37098.2 | 84.1557 | 9.9 | 7.5 | 7.6 |
| 90 | 3000 | refill-on-miss | yes | 9403.9 | 23461.3 | 96.6449 | 6.7 | 2008.0 | 2009.1 |
| 90 | 3000 | early-refill | no | 11574.1 | 28872.7 | 87.5716 | 20.1 | 7.5 | 7.6 |
| 90 | 3000 | early-refill | yes | 485.6 | 1211.1 | 98.7944 | 27.1 | 1056.4 | 2007.0 |
| 90 | 3000 | shrinking-allowance | no | 10764.7 | 26853.6 | 88.5104 | 19.1 | 7.5 | 7.6 |
| 90 | 3000 | shrinking-allowance | yes | 146.9 | 366.0 | 99.3530 | 25.3 | 481.0 | 1041.2 |
| 90 | 3000 | requote-allowance | no | 10764.7 | 26853.6 | 88.5104 | 19.1 | 7.5 | 7.6 |
| 90 | 3000 | requote-allowance | yes | 146.9 | 366.0 | 99.3530 | 25.3 | 481.0 | 1041.2 |
| 90 | 3000 | demand-weighted | no | 971.1 | 2423.3 | 98.9682 | 3.7 | 7.5 | 7.6 |
| 90 | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9740 | 3.5 | 13.4 | 21.2 |

What each part gains by itself, in false rejects per 100,000 at 90% (0.1 ms, then 3 ms), without parking:

| Added | Before | After |
|---|---|---|
| Refill on miss | 29,395; 29,406 | 10,579; 14,898 |
| Early refill | 10,579; 14,898 | 8,192; 11,574 |
| Shrinking allowances | 8,192; 11,574 | 3,627; 10,765 |
| Requote allowance | 3,627; 10,765 | unchanged; it matters only when a slice is a few orders, below |
| Demand weighting | 3,627; 10,765 | 22; 971 |
| Parking | 22; 971 | 0; 0 |

Parking alone is no cure: it does nothing for a static split, and with even shares the hot account's queue grows faster than
grants of 1/96 of the pool can drain it, until orders time out. Demand weighting alone is not enough either.

Ordinary traffic (`--scenario ordinary --limit-room N`):

| Limit room | Round trip, µs | Policy | Parking | False rejects per 100,000 | The same, market maker | Slice hits, % | Requests per 1,000 | p99, ms | p99.9, ms |
|---:|---:|---|---|---:|---:|---:|---:|---:|---:|
| 16 | 3000 | static-split | yes | 1224.4 | 0.0 | 99.4965 | 0.0 | 104.6 | 168.4 |
| 16 | 3000 | refill-on-miss | yes | 4.1 | 0.0 | 99.9057 | 0.5 | 7.6 | 15.5 |
| 16 | 3000 | early-refill | yes | 0.2 | 0.0 | 99.9981 | 6.1 | 7.5 | 7.6 |
| 16 | 3000 | shrinking-allowance | yes | 0.2 | 0.0 | 99.9981 | 6.1 | 7.5 | 7.6 |
| 16 | 3000 | requote-allowance | yes | 0.2 | 0.0 | 99.9981 | 6.1 | 7.5 | 7.6 |
| 16 | 3000 | demand-weighted | yes | 0.0 | 0.0 | 100.0000 | 5.7 | 7.5 | 7.6 |
| 0 | 3000 | static-split | yes | 1710.2 | 122.1 | 99.2503 | 0.0 | 106.2 | 107.5 |
| 0 | 3000 | refill-on-miss | yes | 58.1 | 0.0 | 98.7875 | 10.9 | 27.5 | 44.9 |
| 0 | 3000 | early-refill | yes | 22.3 | 0.0 | 99.7002 | 31.6 | 14.0 | 20.1 |
| 0 | 3000 | shrinking-allowance | yes | 22.1 | 0.0 | 99.7006 | 31.6 | 13.9 | 19.9 |
| 0 | 3000 | requote-allowance | yes | 15.7 | 0.0 | 99.7162 | 31.5 | 13.5 | 18.7 |
| 0 | 3000 | demand-weighted | yes | 2.4 | 0.0 | 99.8911 | 20.8 | 7.6 | 16.5 |

Up to 100% of the credit:

| Credit used, % | Round trip, µs | Policy | Parking | False rejects per 100,000 | The same, market maker | Slice hits, % | Requests per 1,000 | p99, ms | p99.9, ms |
|---:|---:|---|---|---:|---:|---:|---:|---:|---:|
| 50 | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.9988 | 3.4 | 1.6 | 1.7 |
| 50 | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9823 | 3.1 | 11.4 | 18.7 |
| 80 | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.9978 | 3.9 | 1.6 | 1.7 |
| 80 | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.9817 | 3.4 | 13.5 | 20.1 |
| 95 | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.9971 | 4.3 | 1.6 | 1.7 |
| 95 | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.8934 | 4.0 | 22.2 | 35.7 |
| 98 | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.9142 | 5.2 | 4.3 | 25.4 |
| 98 | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.7465 | 4.6 | 65.9 | 80.9 |
| 100 | 100 | demand-weighted | yes | 0.0 | 0.0 | 99.6770 | 6.2 | 32.8 | 66.3 |
| 100 | 3000 | demand-weighted | yes | 0.0 | 0.0 | 99.6988 | 4.9 | 124.5 | 151.9 |
| 50 | 3000 | shrinking-allowance | yes | 51.6 | 128.7 | 99.4816 | 23.6 | 389.5 | 413.7 |
| 80 | 3000 | shrinking-allowance | yes | 109.9 | 273.4 | 99.3797 | 24.9 | 433.3 | 510.7 |
| 95 | 3000 | shrinking-allowance | yes | 150.4 | 374.6 | 99.2974 | 25.6 | 499.1 | 1127.2 |
| 98 | 3000 | shrinking-allowance | yes | 321.1 | 800.5 | 99.1270 | 25.4 | 612.9 | 2008.0 |
| 100 | 3000 | shrinking-allowance | yes | 309.7 | 772.5 | 99.1216 | 25.7 | 803.2 | 2008.0 |

## How it got there

These runs used the state machines alone, with a fixed 5 ms for each hop and commit, on seed 1. Times are the wait for credit.

1. **Wrong guess: funds are the hard resource.** The first version had 0.34% misses in the drain and yet a p99 of 147 ms.
   Nine in ten of the market maker's misses were on position limits. An account's orders are decided in order, so it found
   each empty slice only after the previous one was refilled: 240 round trips in a row for each switch. Queued orders now
   announce their demand (`Holder.announceClaim`). That alone took p99 from 111 to 11 ms; asking early from the forecast had
   taken it from 147 to 111 ms.
2. **Cutting every allowance hurt the one holder that needed credit.** Cutting only the largest allowances made it worse
   (delayed orders 6.6% to 11.8%), since the busy holder has the largest. Sparing holders with a grant in the last 50 ms, and
   cutting at twice the pool level, gave 5.4%.
3. **A smaller reserve** (three quarters lent at the open, allowances of 8 times the level) cut requests in ordinary traffic
   from 27 to 10 per 1,000, but raised the drain's p99 from 11 to 66 ms. Rejected.
4. **A floor of two claims in the forecast** with larger minimum allowances: drain p99 9 to 26 ms. Rejected.
5. **The first generated limits were about ten orders large** for a group, and 2.6 orders per gateway for the market maker's
   quiet products; at 20,000 orders/s, where they shrank with the rate, 9.8% of orders missed. No split hides that: a gateway
   with `m` live orders on average needs about `4.5 * sqrt(m)` spare for 99.9% hits. Real limits are set per product, far above an
   order, so the generator now adds room for 16 of the largest orders per gateway. This changed the workload, not the system,
   so both are reported: `--limit-room 0` is the original, and it misses the hit, request and false-reject targets. Its false
   rejects in the tuning runs were all orders that the client cancelled while they were parked.
6. **Two message loops, both found by tests.** After an exact grant the holder returned the rest and at once asked early
   again (property test). An early request from a flooding member was answered with an empty allocation, which revoked its
   denial: 1,419 extra requests in 2 s (flood test).

## A member beyond its credit

On real processes, the drain at 130% gave 347 `credit_unavailable` and no `insufficient_funds`. It looked like an overloaded
machine, but the state machines alone reproduced it. Cancels keep freeing credit, so the ledger can prove of no single claim
that it does not fit. The queue then grows until clients cancel their parked orders.

All rows use the state machines alone, full size, 3 s, seed 1. Waits are in ms.

| Version | 130%, 5 ms a hop: p99 / longest wait | Cancelled while parked | Market maker's rejects at 100% | At 95%, 20 ms a hop |
|---|---|---|---|---|
| Before | 697 / 1,092 | 4,845 | 0 | 0 |
| Request the whole queue at once | 741 / 957 | 7,474 | 0 | |
| Instead, hold the queue to the ledger's bound | 434 / 850 | 0 | 0 | |
| Also request the whole queue once it is overdue | 655 / 820 | 3,900 | 0 | |
| Leave holders with a recent grant out of the bound | 147 / 179 | 0 | 0 | 10,768 |
| Overdue after 50 ms + 8 refills, not + 4 | 181 / 231 | 0 | 1,189 | 1,297 |
| Overdue after 100 ms + 8 refills | 233 / 292 | 0 | 0 | 0 |
| The same, counting every holder again (kept) | 664 / 843 | 3,451 | | |

- Requesting the whole queue at once empties the pool, so everyone is swept. At 90% and 20 ms a hop, p99 rose from 109 to
  180 ms and requests doubled. Grants of half of the pool instead of a third had the same effect at 130%.
- The full bound is too loose: 48 queues together exceed it while each one alone does not. Leaving out recent grants
  fixed that, but was wrong: it denied racers below their limit ([shortage-bound.md](shortage-bound.md)). An exact and tight
  bound needs the ledger to sum the queues of all gateways, which [came later](slow-refills.md).
- The overdue times trade quick true rejects against false ones just under the limit. False rejects have a target, so they won.
- Wrong guess: that the 1,189 rejects came from one ordinary denial emptying a queue. Asking twice changed nothing.
- A sweep takes two refills, which at 20 ms a hop is too near the 100 ms timeout. Extending the timeout to four refill times by
  itself cut `credit_unavailable` from 98 to 27 (`small`, 130%).

## Opening slices under tight limits

Ordinary traffic with `--limit-room 0`, measured the same way. The tables at the top predate this change.

| Lent at the open | Misses, member + group limits | False rejects | Requests per 1,000 |
|---|---|---|---|
| Half | 515 + 591 | 34 | 21.1 |
| Half, first refill at half of the slice | 465 + 593 | 36 | 21.2 |
| 3/4 of group limits (kept) | 474 + 191 | 13 | 19.2 |
| 3/4 of all limits | 471 + 191 | 13 | 12.0 |
| The same, half of a member's share by account count | 437 + 191 | 13 | 12.0 |
| 7/8 of all limits | 628 + 137 | 12 | 14.1 |

Three quarters of member limits saves requests but no miss, and doubles the drain's p99 wait at 90% from 5 to 10 ms. Shares by
account count gained nothing even with 70% of each member's accounts on one gateway (458 misses against 460). The kept row
also gives a sole gateway the whole limit. That was not measured apart, but such an owner can then miss only at the limit.

## What is left

At 90% a quiet gateway holds 0.1% of the equity, which the drain uses in 2 ms. A refill takes two commits, so each switch
delays that account once, whatever the policy. With 20 ms a hop, 8% of the equity is in flight and p99 is 120 ms, still
without a timeout.

## Related decisions

- **Requests travel on the channels, not as unlogged hints.** A request is produced by applying a committed entry, so a hint
  would save no commit and would need its own retry timer.
- **A denial is a threshold with slack, not a versioned flag.** FIFO channels make versions unnecessary, and the slack (up to
  twice the bound) keeps each price tick from revoking it.
- **The bound counts allowances, not whole loans.** An order above about the free credit plus the allowances is denied at once,
  so most oversized orders cause no sweep.
- **A return does not name the fills that it depends on.** It is applied at once and the loan goes negative until the fill
  arrives. That removes a wait and a per-engine vector from every return, and the model check holds with it.
