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

## Second attempt: value less, and keep the history in memory

A full-size tape of 10 s whose closing quotes may grow. CPU seconds of the ideal exchange's thread, which is the serial limit, on a machine
with a load average of 40 to 60 on 32 cores. Code ran there about half as fast as on the idle machine, and wall times meant nothing.
One run each. The audit of a full-size run on an idle machine has not been timed.

| History | Before | Lazy funds | And marks in parallel, orders prefetched |
|---|---|---|---|
| Simulated: 19 million rows, 2,727 false rejects | not run | 15.6 | 7.2 |
| An overloaded cluster: its first 8 million rows, 30,582 false rejects; wall seconds on one thread, with parsing | 104 | not run | 48 |

Old and new code gave the same counts for every member on the second history: 30,582 false and 128 contended.

| Change | Gain |
|---|---|
| A request that lacks the lots is justified before its funds are valued | Every `insufficient_position` of a growing close had revalued the market maker's stale accounts, and then each account after each of its orders until the answer |
| Large portfolios count with their bound while the watched requests fit even so | Removes the search from nearly all valuations. If the bound is below the search's result, the verdict errs toward false |
| Covered lots are brought up to date only for a valuation | Four binary searches less for each change of a close. These three were not timed apart |
| Marks by product, in a stage of their own | 5.5 s: a median over up to 999 lots, for four contracts after each trade |
| Steps, orders and limits are loaded in separate loops of 128 | About 3 s. The guess that arithmetic limited this thread was wrong: other cores had written all that it read |
| `benchmarks/run load` audits from the replay's memory | No file of 2 GB for each 10 s, and 21 s of formatting and 31 s of parsing less. Decoding takes 17 s, twice, because the off-book latency reads it too |

The logs took 60 to 110 CPU seconds for the same 3 million orders, about two thirds of them in the production state machines. They are
replayed in parallel and bounded by the retention, so they were left alone. The history's checker and the false-reject counter both match
answers with requests (3 to 5 s each, in parallel). That stays, because the simulator uses the counter alone.

Not built: splitting the ideal exchange by member gains at most 2x, since one market maker has half of the rows.

One audit of a cluster that had been killed with SIGKILL while idle failed with "the log lacks committed entries": a gateway had applied 22
bytes more than a shard's segments produced. The shard's segments had been written 0.3 s before the gateway's. Its last entry was probably only
in the nodes' write-ahead logs, which the audit read only from 988ded9 on. The same cluster had passed while it ran.
