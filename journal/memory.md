# A node's heap and its collector

**The parallel collector stays,** with its whole heap committed and an order bound. The target of no pause over 5 ms is missed: its young collections
remain, at 19 to 46 ms. G1 was built in 83828c3 and removed in the next commit of this file.

| Three nodes at 300,000 orders/s, 3 cores stolen | Young collections of a node | Collector threads | p99 |
|---|---|---|---|
| Parallel, 2.7 GiB young | 0 or 1 in 30 s | | |
| G1, 8 to 64 MiB young | 120 to 340 in 15 s, of 20 to 50 ms | Refinement 1.0 to 1.3 cores, collections 0.4 to 1.0 | 140 to 1,000 ms |

*Wrong guess: the order path stores so few references that G1 is free.* Pooled objects dirty cards, and other threads refine them. The comparison
below counts only the applying thread's CPU time, and runs at an eighth of the size hid the rest. The other figures here are from a machine that was
also building and testing, at load averages of 25 to 70.

## The hang

The parallel collector without its adaptive policy never grows the old generation. With the policy, it grows only in a full collection, of 1.4 s.
So the heap now starts at its maximum, untouched. Promoted garbage stays until the old generation is full; how long that takes is not measured.

Without the bound, a heap of 280 MiB stops responding (`MemoryLimitTest`). Under G1, six gateways accepted 5,505,024 resting orders in 1.9 GB, then
responded `overloaded`, and restarted in 17 s. That run is not repeated with the parallel collector, whose young collections copy far more new orders at once.

## What allocates

A node with 6 gateways at 37,500 orders/s allocated 4.8 MB/s: 2.0 for parked requests, 1.3 for the archive, 0.3 for the marks' trade windows and 0.1 for
new positions. The archive now sizes each stream from the previous segment and compresses into one buffer. That gain is not measured.

## The bound

The state machines' own limits allow 27 GB of orders on a node at full size. A check of the free heap at the intake would depend on garbage, and
would miss FIX orders, which the state machine parses. So `MemoryBudget` derives a capacity from the old generation's limit and the opening data, and each
leader logs it once in a term. A follower with a smaller heap than its leader is not protected.

| Measured opening state, MB | 90,000 accounts, 1.0 million positions | 900,000 accounts, 9.1 million positions |
|---|---|---|
| A gateway of 48, without its 23 MB of events | 17 | 92 |
| An engine of 16 | 2.9 | 25 |
| A shard of 4 | 10 | 95 |
| The exchange, once a process | 42 | 304 |
| A node of 68 replicas | 2,490 | about 7,000 by sum; the old generation had 5,600 |

A resting order took 290 bytes at its gateway and engine together; the budget counts 320.

## Collectors

Thread CPU time of the state machines in ns an order, for the logs of all 68 groups at 300,000 orders/s. The four collectors ran at the same time,
12 timed rounds each. A figure sums the fastest round of each of 50 parts of the log, and in brackets the median round. The noise is as large as a
difference of 10%. JDK 17 ran twice.

| Collector | JDK 17 | JDK 17 again | Temurin 25 |
|---|---|---|---|
| **Parallel** | 7,940 (15,280) | 7,670 (14,020) | 4,990 (14,900) |
| G1 | 8,680 (16,000) | 7,710 (13,820) | 5,560 (15,490) |
| Shenandoah | 10,430 (18,590) | 9,460 (18,360) | 6,030 (18,620) |
| ZGC | 9,580 (20,590) | 9,410 (17,590) | 6,720 (20,180) |

On this thread G1 costs 0 to 11%, and the two concurrent collectors 21 to 35%. ZGC also gets no huge pages on JDK 17 unless the kernel enables them for shared
memory. Only those two would bound every pause at about 1 ms.

## G1's options, and first touches

- *Wrong guess: G1's default sizing is harmless.* The collections of the start counted as overhead, and the first collection of trading tripled the
  heap in a pause of 349 ms. `G1ExpandByPercentOfAvailable=0` leaves growth to the marking, in steps of a few percent.
- The first touch of a huge page took 8.3 ms at the median if the host had never backed it, and 0.16 ms otherwise. So the heap is touched at the start.
  `AlwaysPreTouch` would touch all of it, so the node allocates and drops a ballast instead.
- Half of what a node allocates survives, so a pause is proportional to the young generation. Copying 10 MB took 2.6 ms on four threads, in a pause of 4.9 ms.
- JDK 17 stopped all threads 67 times in 235 s to clean inline caches: 0.3 ms at the median, and up to 38 ms when a thread was descheduled.
