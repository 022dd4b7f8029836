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

## Result of the first pass

JMH, two forks of eight iterations, for an order:

| Recording | Segment | `check`, ns | Total, ns | Bytes allocated |
|---|---|---|---|---|
| Hot | last | 288 ± 62 | 777 ± 158 | 0.06 |
| Hot | first | 683 ± 385 | 960 ± 539 | 81 |
| Ordinary | last | 424 ± 48 | 843 ± 100 | 7.9 |
| Ordinary | first | 398 ± 118 | 747 ± 227 | 17 |

What allocates is growth: the order pool, 1,024 orders at a time, each slice on its first use, and an account's positions in
new contracts. A parked request allocates too.

The time target was missed under this load. The bottleneck was
memory latency. Engine reports still missed one at a time, because they reached the state machine singly. An order of 120 bytes
behind a reference takes three or four cache lines, where an aligned flat record would take two.

## Second pass

**Method.** The same build took 233 to 336 ns in different processes, and the virtual machine has no hardware counters. So
each version got a class loader of its own in one JVM, and one thread ran them in turn, 11 times each. Only the figures
of one round are comparable. The load average was 20 to 100.

**Roofline.** A load that misses the 1 MiB L2 cache takes 160 to 200 ns if the next one depends on it, and 8 to 10 ns in a
loop of independent ones. With 185,000 live orders, an order touches about 17 cold lines in its life: 170 ns if all overlap.

Median `check` / total, in ns. Each row includes the ones above it.

| Round | Version | Hot | Ordinary |
|---|---|---|---|
| 4 | First pass | 263 / 688 | 416 / 797 |
| 4 | + buckets that grow from 64 KiB instead of a fixed 4 MiB | 254 / 631 | 411 / 800 |
| 4 | + unreserved lots in one hash table | 255 / 660 | 374 / 750 |
| 4 | + load slices and positions ahead | 270 / 683 | 429 / 857 |
| 4 | + benchmark: copy a batch before timing it, as a node does | 279 / 709 | 405 / 842 |
| 4 | + load free orders and those of engine reports ahead | 246 / 707 | 415 / 978 |
| 4 | That, with Agrona's bounds checks off (not adopted) | 206 / 618 | 379 / 870 |
| 5 | All of round 4, with huge pages as in a node | 189 / 523 | 280 / 705 |
| 5 | + `HeapBuffer` | 167 / 476 | 231 / 581 |
| 6 | All of round 5 | 172 / 591 | 442 / 1,108 |
| 6 | + one array of orders, and one dependent miss in each loop | 155 / 428 | 375 / 952 |
| 6 | + table lookups instead of branches on side and effect (5bb03d2, removed) | 163 / 517 | 376 / 968 |
| 6 | + slices allocated in advance | 150 / 412 | 317 / 770 |

- Round 4 shows no gain beyond the noise. Its changes stayed because of a real leader, whose socket and log copies flush the
  cache between a cancel and its report, which this benchmark does not model: see [hot groups](hot-groups.md).
- Turning the bounds checks off would have been the easy 40 ns, but they guard every frame from a client. `HeapBuffer` keeps
  them: it uses `Objects.checkIndex`, which is an intrinsic on Java 17, and a base that is known not to be null.
- A loop that loaded a reference and then the object took 80 to 100 ns an order. Two loops, one for each, was the largest gain.
- Slices in advance cut the ordinary recording's allocation from 8.1 to 0.4 bytes an order, and at the open from 18 to 1.0.
  What remains is growth: positions in new contracts, and the pools. The hot recording allocates 160 bytes an order until its
  pool holds the live orders, and then nothing.
