# A node's heap and its collector

| | Before | After |
|---|---|---|
| 6 gateways on three nodes, filled with resting orders | Full collections for ever at 5.3 million | 5,505,024 accepted, then `overloaded`. Heap 1.9 GB, longest pause 63 ms, no full collection. A restart takes 17 s |
| A heap of 280 MiB (`MemoryLimitTest`) | With G1 but no bound, the cluster stops responding | `overloaded` at 7/8 of the capacity |

All figures here are from a 32-core virtual machine that was also building and testing, at load averages of 25 to 70. **Pauses at full size on
a quiet machine are not measured here.**

## The hang

The parallel collector without its adaptive policy never grows the old generation. With the policy, it grows only in a full collection, of 1.4 s.
With `-Xms` equal to `-Xmx` it needs none, but promoted garbage then grows until all three nodes collect fully at about the same time. That was not run.

## The bound

The state machines' own limits allow 27 GB of orders on a node at full size. A check of the free heap at the intake would depend on garbage, and
would miss FIX orders, which the state machine parses. So `MemoryBudget` derives a capacity from the heap's limit and the opening data, and each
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
| Parallel | 7,940 (15,280) | 7,670 (14,020) | 4,990 (14,900) |
| **G1** | 8,680 (16,000) | 7,710 (13,820) | 5,560 (15,490) |
| Shenandoah | 10,430 (18,590) | 9,460 (18,360) | 6,030 (18,620) |
| ZGC | 9,580 (20,590) | 9,410 (17,590) | 6,720 (20,180) |

G1 costs 0 to 11%, and the two concurrent collectors 21 to 35%. ZGC also gets no huge pages on JDK 17 unless the kernel enables them for shared
memory. Only those two would bound every pause at about 1 ms.

## G1's options

- *Wrong guess: G1's default sizing is harmless.* The collections of the start counted as overhead, and the first collection of trading tripled the
  heap in a pause of 349 ms. `G1ExpandByPercentOfAvailable=0` leaves growth to the marking, in steps of a few percent.
- The first touch of a huge page took 8.3 ms at the median if the host had never backed it, and 0.16 ms otherwise. So the heap is touched at the start.
  `AlwaysPreTouch` would also touch each expansion inside a pause, so the node allocates and drops a ballast instead.
- Half of what a node allocates survives, so a pause is proportional to the young generation. Copying 10 MB took 2.6 ms on four threads, in a pause of 4.9 ms.
- JDK 17 stopped all threads 67 times in 235 s to clean inline caches: 0.3 ms at the median, and up to 38 ms when a thread was descheduled.
