# Warming up a node

## Problem

Latency counts from the first order. On cold JVMs at full size the first second had a p99 of 725 to 1,180 ms, and parked
orders timed out: 12 to 17% of a 10 s tape were rejected. Interpreted heartbeats kept an idle cluster at 3.2 cores.

## Decision

Before it opens its log, a node runs a nine-node cluster in its own process, on real sockets and files, and trades on it in a
closed loop until a CPU budget is spent. The simulated disk and network would be cheaper, but would leave the system call paths
cold and put the wrong classes into the type profiles. A node that rejoins a running group skips it.

With pacing as well, the first second has a p99 of 25 to 29 ms, no worse than the later ones, and the idle cluster uses 1.1
cores. Start-up takes 55 s instead of 20.

## What was tried

Single runs at 300,000 orders/s on 32 vCPUs.

| Configuration | Result |
|---|---|
| The scratch cluster ran the other log implementation, by mistake | The first three experiments warmed the wrong log |
| A budget of 1.9 CPU seconds that included starting the scratch cluster | Little was left for orders: p99 782 ms in the first second. The budget now starts after the nodes |
| 204 nodes, the optimizing compiler for the state machines only | All cores busy for 15 s, p99 3.4 s, then about the same CPU use as the quick compiler. This run had both faults above, so it deserves a repeat |
| 204 nodes, the quick compiler with larger inlining limits, in one scheduler group, on a short budget | p99 2.6 s at the start, and no less CPU time afterwards |
| 18 nodes, optimizing compiler, 10 CPU seconds | p99 of the first three seconds: 89, 40 and 27 ms, then 10 |
| 15 nodes, 20 CPU seconds (the default) | 16, 8.6 and 9.0 ms |
| The same with `-XX:CompileThresholdScaling=0.2` | 119, 30 and 12 ms |

Even after 20 CPU seconds, the optimizing compilers of 15 nodes use 2.7 cores in the first two seconds of trading. Uncommon
traps are off so that a branch that the warm-up missed discards no code; that was not measured alone, and neither was JDK 25.

A tiny exchange then took 20 s to start instead of 3, so the budget is one second for every 200 accounts.

## The compiler was starved

The scratch cluster has a dozen busy threads, so on one core the compiler got a small part of the budget. Methods in
optimized code after 13 CPU seconds on one core:

| Warm-up | Methods | The log's `poll` among them |
|---|---:|---|
| Trading without a pause | 592 | No |
| Trading pauses while the process stays busy | 767 | Yes |
| ... and thresholds scaled by 0.3 | 951 | Yes |
| ... and less inlining; not kept, as its peak speed was not measured | 1,359 | Yes |

That may also be why lower thresholds had lost before: they only lengthened the compiler's queue.
