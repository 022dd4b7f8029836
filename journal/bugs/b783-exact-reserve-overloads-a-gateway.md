# B783, B903: close reserves and parked requests overload a gateway

**Problem.** `market-maker-drain` at 90% was CPU-bound at the busiest gateway: [the trace](../short-shard-entries.md). Each order, replace and cancel of a large account evaluated all 256 positions.

*The wrong guess* was that the slices were empty. Counting the requests in `LockstepExchange` showed no sweep at all. An account with 264 orders had a linear need of 18.7 million and a need of 6.8 million by ranges,
because its quotes offset each other. The difference exceeded its slice of 7.5 million, so once it had left the linear bound it never returned. That affected 5% of the largest market maker's requests
and 29% of the other three's after 5 s, and the shares grew with the positions.

**Rule.** A pass that evaluates the ranges leaves its result as a *base*. Later orders add their linear bounds to it. That is valid because those bounds hold for any portfolio, so also after any fills of the
earlier orders, if the slack grows by those lots' skew. `ReserveBoundsPropertyTest` compared it with all fills of 150,000 portfolios. The next pass comes when the sum exceeds the base by half of the slice, or 50 ms after a release.

The gateways' logs of each build were replayed on one thread. The machine was shared, so the times vary by half between rounds, while the passes are exact.

| Step | Tape | Passes for a new order | CPU time for an order, µs |
|---|---|---|---|
| Before | 90%, 3 s | 0.81 | 16.2, 18.7 |
| A slice counts at the level to which it is refilled, and one pass serves all releases of an entry | 90%, 3 s | 0.77 | 17.0, 10.9 |
| Before | 90%, 5 s | 0.88 | 21.1, 18.7 |
| Those two, and the base | 90%, 5 s | 0.54 | 9.2, 10.8 |
| Before | Ordinary, 3 s | 0.54 | 7.2, 7.3 |

The remaining passes are those of small accounts. A cache with identical results had gained [1 to 3%](../gateway-core.md).

**Cost.** A reserve now grows between passes and then falls, which moves more funds. These are `benchmarks/run policies` on 3 s of the same tape, where 0.11 is one order:

| A pass once the sum exceeds the base by | Passes | Requests to shards in 1,000 orders, second half, at commits of 2 and 6 ms | False rejects in 100,000 |
|---|---|---|---|
| Before | 0.88 | 11.3, 12.5 | 0.11, 0.67 |
| **Half of the slice** | 0.54 | 13.5, 14.9 | 0.11, 1.33 |
| An eighth, and the slack | 0.59 | 12.5, 13.6 | 0.11, 1.67 |
| 1/32, and the slack | 0.78 | 11.8, 13.4 | 0.11, 1.00 |

*Rejected:* no pass when a small account's last order ends. It saved 4% of the ordinary tape's passes, or about 1% of the time, for one more special case.

**B903.** A grant resumed an account's whole queue of up to 16,384 requests in one entry, which stalled the event loop for 55 to 80 ms. An entry now decides 512 of them, plus as many as it has queued itself,
plus one for each further account.

**On a cluster.** `benchmarks/run scenario market-maker-drain --preset tidemark --seed 12 --duration 6 --utilization 90` ran on one 32-core machine, alternately on d94c830e and its parent.
All three runs of the parent exceeded a timeout of 72 s, so they have no figures; an earlier build had [23,574 false rejects](../short-shard-entries.md#why-market-maker-drain-fails) in 100,000.
The three of d94c830e took 52 s at most and passed the audit. They miss the target of 10 requests to the shards in 1,000 orders.

| False rejects in 100,000 | Accept p99, ms | Requests in 1,000 orders | Stolen CPU seconds in the whole run |
|---|---|---|---|
| 0.28 | 40.8 | 11.1 | 6.9 |
| 0 | 19.0 | 10.4 | 0.2 |
| 0.17 | 27.0 | 10.8 | 3.6 |

**Still open.** While the slices are swept, no bound but the tightest fits, so each new order takes a pass. A steep chain has no base, because its slack is the credit of all spreads after the earlier fills.
