# Scaling to ten times the peak

## Problem

The target is 3,000,000 new orders/s, and then 5,000,000, with one member at 40%. At first the full-size cluster failed at
750,000/s: p99 was 483 ms, and 14% of the orders got `credit_unavailable`. The machines were virtual and
[noisy](packet-rate.md#stolen-cpu-time). Each figure is one unaudited run, so small differences prove nothing.

## Bottlenecks, in the order found

| Bottleneck | Evidence | Change | Result |
|---|---|---|---|
| The market maker's shard computed an account's portfolio twice for each fill | 73% of a profile's samples | Compute it once an entry, and cache the previous value | 1,500,000/s at a p99 of 28 ms. That run also had the first adaptive channel pacing |
| That shard shared the worst host with engines | 3.3 cores stolen; 19% `credit_unavailable` at 3,000,000/s | Four good hosts for the ledger; warm-up arrived at the same time | 4 such rejects, but a p99 of 3.4 s |
| Seven gateway replicas on each 8-vCPU host | 6.7 cores busy | Three on 6 vCPUs, no third copy of the events, and no deoptimization after the warm-up, together with the next row | 3,000,000/s at a p99 of 22 ms |
| Commits queued behind the zeros of new segments | Only a guess, from p99 rising in the same seconds of each run | Preallocate 256 MiB on hosts with few nodes | With 6 gateways, p50 / p99 fell from 4.8 / 13.1 to 4.3 / 11.3 ms at 37,500/s, and from 7.6 / 22 to 7.0 / 20 ms at 375,000/s |
| The busiest engine's thread | Busy for 5 of 6 s at 3,000,000/s. Two engines are saturated at 5,000,000/s | None | See below |

An overload feeds itself: late cancels keep margin frozen, so orders wait for a ledger that is already behind. One run, on
MicroRaft by mistake, overloaded a shard until leases expired and gateways were fenced.

## A bug on the way

Preallocation changed the timing of the test of the disk budget, which then failed. Without preallocation the same check
failed on 15 of 40 other seeds. The leader withdrew its request for a snapshot only at its next heartbeat, so a fast follower
saved over a dozen in 50 ms. They displaced the entries that the standby still needed. The request now ends when the snapshot
arrives, and all 40 seeds pass.

## What is left

- At 3,000,000/s the engines have no slack. In one run of four their backlog grew until gateways answered
  `engine_unavailable`. With the busy engines on the best hosts, cancel p99 fell from 206 ms or more to 81 ms. An engine's
  profile starts with its order table's hash look-ups, so prefetch them as the gateway does, or balance the products better.
- Even the good runs reject 1.5 to 2.8 orders in 100,000. When a slice misses, the account's later
  orders queue behind it, and the tape cancels some of them before the refill arrives.
