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

## Third pass: a replica with cold caches

**Problem.** Among 204 processes a replica applies one small entry every 10 ms, in code from the quick compiler (C1), after
the others have displaced its code and data. A standby gateway spent 5.6 µs on an order there, ten times the figures above.

**Method.** A recorded gateway (59 orders an entry) and engine (150) were replayed with 48 MiB read between entries, as
`benchmarks/run cold-entries` now does. That gave 4.8 to 5.9 µs, like the real one. Versions alternated in one JVM. A figure is
the sum of each entry's best time in five to seven rounds, in ns an order, and only figures with one arrow between them are
comparable. *Hot* is one gateway at 1,000,000/s and *busy* the busiest engine at 5,000,000/s, both with the optimizing compiler
and no eviction. A checksum showed the same recent events and messages for both versions of each row.

**Roofline.** The host was slower than in the second pass. From 4 MiB on, a dependent load took 200 to 240 ns. From 16 MiB on,
an independent one took 17 ns, and three adjacent lines 31 ns. A twin replica that warmed the code first saved 1,000 of a
gateway's 3,560 ns, and 180 of an engine's 1,170.

| Change | Cold gateway | Cold engine | Hot gateway | Busy engine |
|---|---|---|---|---|
| `System.arraycopy` for small copies (medians) | 5,059 → 4,647 | 1,958 → 1,693 | 846 → 748 | 549 → 540 |
| Headers written once, in `FixedMessage` (medians) | 4,647 → 4,209 | 1,693 → 1,621 | 748 → 788 | 540 → 560 |
| Prefetch for 16 KiB of records at once, one reference in each loop | 4,075 → 3,508 | 1,279 → 1,116 | 759 → 907 | 461 → 355 |
| A contract's terms in one row | 3,508 → 3,363 | 1,116 → 1,107 | 907 → 871 | 355 → 355 |
| Positions in one flat table | 3,363 → 3,194 | | 871 → 799 | |
| A cache of price levels, and prefetching of the books | | 1,107 → 1,090 | | 355 → 360 |
| Load the event ring ahead | 3,194 → 3,181 | | 799 → 871 | |
| Prefetch through a cursor, 192 inputs at once | 3,757 → 3,702 | 1,204 → 1,201 | 868 → 804 | 438 → 483 |
| Load the end of each channel ahead | 3,601 → 3,404 | 1,346 → 1,344 | 850 → 712 | 466 → 456 |
| All limit slices in one array | 2,989 → 2,928 | | | |
| **Start → all but the last row, in one run** | **5,581 → 3,868** | | **951 → 646** | |
| **Start → the first seven rows, in one run** | 4,782 → 3,181 | **1,578 → 1,096** | 845 → 871 | 448 → 379 |
| Orders as records in `long[]` (138917f, removed in 8cc35af) | 3,868 → 4,021 | | 646 → 637, 668 → 578 | |
| Codecs inlined without bounds checks, as an upper bound (not adopted) | 2,845 → 2,692 | 1,329 → 1,273 | | |
| Ten entries applied back to back (separate JVMs) | 3,201 → 1,708 | 1,252 → 722 | | |

- In C1 code, `Unsafe.copyMemory` makes three native calls, and a header built through SBE's interfaces six virtual ones.
  Neither shows in a profile of optimized code.
- Prefetching for whole records was a mistake: what a 60 KB batch needs had left the cache again before its use. Windows of 64
  and 192 inputs were equal within the noise at a gateway, and 192 was better at an engine. The window is now 128.
- The guess that stores do not stall was wrong. Samples gathered on the stores of the *next* message, behind a store to a
  cold line of a channel's backlog.
- The guess that flat orders would be the large gain was wrong too. They save one line of four, but each access to a field
  takes more instructions and more code, and code is cold as well. An engine has them for [another reason](hot-groups.md).
- Three rows gained nothing beyond the noise. The level cache stayed because the engine's records find their level through it,
  the slice array because it bounds the memory with many products, and the ring's loads because they are two lines of code.
- Encoding in place was not built. The inlined codecs gained 5%, and the copies are about 3% of a cold profile.
- What remains has no peak: about a third is in the prefetch loops, and no other method has more than 3%.

**The check did not get faster.** Alternating with the start of this pass, the median was 427 ns against 407, and the best 276
against 249. The same start had taken 231 and 252 ns on a faster day of the host. The benchmark shows the gateway about 10
orders at a time, and without any prefetching it took 409 instead of 454 ns. The position table did remove the allocation:
JMH's profiler went from 0.46 to 0.065 bytes an order, of which 0.057 are JMH's own.

## Fourth pass: funded closes, and many groups on a thread

**Problem.** Funded closes put portfolio computations on the order path, the default workload grew to 3.15 requests an order, and a
shared node's leader applies about four orders an entry.

**Method.** `benchmarks/run state-machines` applies the logs of all groups of a role on one thread. Separate runs of one build took 3.5 to
11 µs an order as the machine's load moved between 40 and 350. So the versions ran in one JVM with a class loader each, and took turns
after every 50 ms of log. All versions ended with the same snapshots.

CPU time of the gateways in ns an order, two rounds each. *Leader* changes the group after every entry, and *follower* after 50 ms of
entries. *Quick* is the quick compiler with 10 ms of entries at a time. Each row includes the ones above it.

| Version | Leader | Follower | Quick |
|---|---|---|---|
| Start | 9,528, 5,814 | 3,418, 3,543 | 6,471, 6,350 |
| + search closes on product totals; share the terms of contracts and spreads in a process | 8,539, 4,931 | 3,203, 3,357 | 5,765, 5,790 |
| + prefetch only the channels in use, also for short entries | 8,307, 4,737 | 3,252, 3,232 | 5,852, 5,721 |
| + load the state machine's 265 fixed objects before each entry (36a5dd3, removed in 9cefa9f) | 7,467, 4,885 | 3,267, 3,238 | 5,766, 5,946 |

No row changed the engines, at 2.0 to 2.4 µs.

- The guess that closes dominate was wrong. All of `margin` was about a tenth of a leader's samples, and no method had more than 5%. The rest is
  cache misses all along the path, mostly for slices, orders, accounts and the ends of channels.
- The size of a batch matters more than any code. One build took 11.3 µs an order when the group changed after each entry of 0.7 ms, 7.3 µs
  after 2.8 ms and 5.2 µs after 11 ms.
- Loading the fixed objects gained a tenth in the first round, under heavy load, and lost 3% in the second. It needed reflection, and was removed.
- A shard built two arrays for each limit that a fill touched. Without them it allocates 46 instead of 82 bytes an order, from 1.5 to 3 s after the open.
  In that interval a gateway allocates 3 bytes and an engine 8. Most of what remains is first use: pools, slices, demands and positions in new contracts.
