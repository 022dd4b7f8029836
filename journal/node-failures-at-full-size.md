# A node's failure and return at full size

The targets at 300,000 orders/s: after a kill, a pause or a cut, no response takes over 300 ms and the p99 is back within 1 s. A node that returns is ready within 15 s, and causes no backlog.

Each row is one unaudited run of `benchmarks/run load --preset tidemark` on three nodes that share 32 virtual cores. The node failed in second 4. Times are in ms.
These runs precede the fix of [B962](bugs/b834-slow-commits-limit-the-window.md).

| Fault | Stolen cores | p99: the fault's second, the next | After the return | Ready after | Rejected orders |
|---|---|---|---|---|---|
| None, 16 s | 0.14 | | p99 9.4 throughout | | 2 |
| Paused for 4 s, 15 s | 0.13 | 143, 9 | 222, then 22; **the maximum was 339** | 0.1 s | **148** `cancel_requested` |
| Killed, restarted after 2 s, 30 s | 0.06 | 136, 7 | Up to 279 during its start, then **1.2 s until the end** | **44 s** | **2.0 million** |
| The same with an empty disk, 22 s | 0.43 | 268, 24 | **1.2 s until the end** | **35 s** | **1.5 million** |
| Cut off for 4 s, 12 s | 2.40 | No result: with the proxy, the p99 was 700 before the cut | | 13 s | 0.9 million |
| Paused for 4 s, 14 s, before B961 | 3.24 | 725, 354 | 1.7 s until the end; 590 in the first second too | 0.3 s | 0.8 million |
| A busy loop on each core for 10 s, 18 s, before B961 | 1.10 | | Up to 2.6 s, of which the load generator 1.5; no fence was logged | | 0.8 million of 3 million |

- **The failover meets its target on a quiet host.** The return does not.
- **A restart takes 7 to 9 s until the node listens.** No step dominates: reading the exchange, the log's recovery ([B960](bugs/b960-slow-recovery-of-the-write-ahead-log.md)), the opening state of 68 replicas, and eight collections.
- **The engines and shards are ready 7 to 14 s later, the gateways up to 37 s later.** A node's 48 gateways replay on three loops, in cold code, and the live traffic alone takes about 2.5 cores.
  Replaying half of them on the idle threads for followers' applies would double that capacity. It was not built.
- **The survivors' gateway loops have little reserve,** with half as many leaders again. `LeaderBalancer` is off while a node has no leaders, so the busiest loop stays the busiest.
- **The changes of leader in a healthy run are `LeaderBalancer`'s:** 2 to 8 handovers in the first 4 s of the load. It moves no gateway that has a FIX connection. None of these runs had an election before its fault.

**The fix of B962 is not confirmed at full size.** Its three runs had a host that withheld over 9 cores, so the p99 was 0.5 s before any fault, and the run with a restart reached its timeout.
With a busy loop on each core as well, the p99 was 6.5 s, nearly all of it in the load generator, and 1.3 million orders were rejected. No node logged a fence.
