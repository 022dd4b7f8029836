# The audit's cost for each order

The total time did not improve. A history of 1,000,000 orders (635 MB), which is 3.3 s of the full rate. Seconds in a warm JVM, alternately, on 32 cores that other
work shared (load average 17 to 25), so only large differences mean anything. No full-size run was measured.

| Step | Before | After |
|---|---|---|
| CPU time of the one reading thread | 1.16, 1.14, 1.13 | 0.64, 0.65, 0.64 |
| Parsing alone, wall time | 1.26, 1.32, 1.33 | 1.16, 1.12, 1.11 |
| All checks of the history, wall time | 1.93, 2.97, 2.15 | 2.68, 2.53, 2.45 |

## Profile

Parsing the CSV had half of the audit's samples, and replaying the logs a quarter. Two steps are serial: reading the file, and applying
rows to the ideal exchange.

| Change | Result |
|---|---|
| Count a block's lines eight bytes at a time | Kept: the reading thread's time above |
| A column refers to its field directly | Kept; no gain beyond the noise |
| Accepted order ids as ranges | Kept. By arithmetic, it saves 16 bytes an order, or 2.9 GB in 10 minutes. The digests still take 8 bytes an event, or 4.7 GB |
| Final checks of the groups in parallel; shards and engines replay first | Kept; not timed |
| 24 parsing threads instead of 12, 61 partitions instead of 16, and the next row | Parsing alone 0.77 s instead of 1.2, but all checks 2.5 to 2.6 s instead of 2.1 to 2.3 |
| Stages up to four batches apart, and no cache line shared with the ideal exchange | 2.2 to 2.7 s against 2.1 to 2.6: no gain. See the commit "Let the audit's history stages run four batches apart" and the next one |

The guess that the barriers between stages set the time was wrong. The ideal exchange's thread is the likely limit. Splitting it by member
is untried: marks and the limits of account groups span members.

The groups' final checks ran in parallel in 1e49de0a. The simulator calls them after commits, so `FaultSimulationTest` took 743 s.
They run in turn again.
