# The cost of the check

Target: at most 200 ns an order with full-size data, and no allocation.

## The benchmark

A loop of synthetic orders would stay in the cache and would need a fake engine. `benchmarks/run check` instead plays a
generated tape through all 68 production state machines, records what the busiest gateway applies, and lets JMH apply
100,000 orders of that to a gateway. It reports `check`, the decision on a new order with its event and its message to the
engine, and the total, which adds the order's share of cancels, replaces, fills, marks and allocations: about four inputs.

- *Ordinary*: 300,000 orders/s over 48 gateways. About 3,700 live orders, spread over many accounts.
- *Hot* (`--hot-gateway`): 1,000,000 orders/s of one member into one gateway. About 185,000 live orders.

All figures here come from a shared 32-core AMD EPYC virtual machine at a load average of 40 to 110. A dependent load took
6 ns within 512 KiB, 18 ns within 2 MiB and 170 to 230 ns from 8 MiB on. Differences under about 15% are noise.

## Steps

The first version already had pooled orders without references, cached slice handles and a fixed hash table. The guess
was that divisions and virtual calls would come next. The profile showed cache misses instead: 44% of the hot samples
were in `OrderTable.find`, and most others in linking and unlinking. A cancel waited for about ten misses in turn.

Median CPU time in ns for an order in all, over the last 100,000 orders. The versions of one round ran at the same time.

| Round | Version | Hot | Ordinary |
|---|---|---|---|
| 1 | First version | 1,539 | 893 |
| 1 | With transparent huge pages | 1,469 | 923 |
| 2 | First version | 1,300 | 748 |
| 2 | + load the buckets, orders and accounts of 64 requests ahead | 1,040 | 757 |
| 2 | + scan two bytes a slot instead of a list per member | 1,027 | 763 |
| 2 | + 2^20 buckets instead of 2^18 | 919 | 708 |
| 2 | + load slices and positions ahead too | 956 | 728 |
| 3 | First version | 1,657 | 981 |
| 3 | All of round 2, with the loads in loops of their own | 718 | 898 |
| 3 | + linear hashing, to keep a small table in the cache | 967 | 900 |
| 3 | That, without loading slices and positions | 840 | 874 |
| 3 | That, without any loading ahead | 1,482 | 940 |

Loading ahead is the gain, and it needs loops that do nothing else: behind a branch on the request type, few misses overlap.
It does little for ordinary traffic, whose batches hold about 20 requests. Linear hashing and the loads of slices and positions
gained nothing. They were added in 9b86eb4 and removed in 4c53627.

## Result

JMH, two forks of eight iterations, for an order:

| Recording | Segment | `check`, ns | Total, ns | Bytes allocated |
|---|---|---|---|---|
| Hot | last | 288 ± 62 | 777 ± 158 | 0.06 |
| Hot | first | 683 ± 385 | 960 ± 539 | 81 |
| Ordinary | last | 424 ± 48 | 843 ± 100 | 7.9 |
| Ordinary | first | 398 ± 118 | 747 ± 227 | 17 |

What allocates is growth: the order pool, 1,024 orders at a time, each slice on its first use, and an account's positions in
new contracts. A parked request allocates too.

The time target is missed on this machine under this load, and is not yet measured on a quiet one. The bottleneck is
memory latency. Engine reports still miss one at a time, because they reach the state machine singly. An order of 120 bytes
behind a reference takes three or four cache lines, where an aligned flat record would take two.

One hot gateway on real processes did not reach 1,000,000 orders/s here: 191,000/s on the library's log at a load average of
26. A second run, on our own log at a load average of 100, reached 61,000/s. Its client fell behind the event ring, which
holds about 130 ms at that rate, and the leader then spent 38 s of CPU regenerating events from the log.
