# Measuring the failures on real processes

## Decisions

- **Probes are rows of the tape** (`WorkloadScript`). A second client would leave events that the history cannot explain, and a
  closed loop would hide slow answers.
- **The flood alternates by the second within one run.** Two runs on a shared machine differ by more than the effect.
- **The fence's time is the last poll that did not see it**, so the time until credit is usable is an upper bound.
- **A deposit counts as usable when the acceptance arrives**, not when that order is sent. A revoked denial used to leave an empty
  slice, so the next order needed a refill. The revocation now carries a slice; that gain was not measured apart.
- **Recomputation has its own gauge.** The duration of the latest pass restarts with each engine's marks, and the next periodic pass
  overwrites it.
- **Marks are set again before the comparison to the cent**, because a history does not order a contract's last trade and its mark.
  The comparison shares the portfolio formula with the ledger, but none of its incremental state.

## Full-size drains at 90% that failed

| Setting | Accept p50 | Cancel p50 | False rejects per 100,000 |
|---|---|---|---|
| One busy 32-core machine, before JIT warm-up and entry pacing | 877 ms | 1,027 ms | 26,686 |
| 36 virtual hosts of 2 or 3 cores and one client host, history audited only | 38 ms | 74 ms | 325 |

The first was short of CPU: the load generator itself was 697 ms late at the median. In the second, the client host carried 85,000
packets/s through a tunnel that queues from about 25,000, and channels were paced at 8 ms. Nearly all of its false rejects were the
market maker's requests, cancelled while parked. A scenario uses one replay process, so it needs a faster network than that one.

## Partitions of one gateway at full size

| Option | Outcome |
|---|---|
| The fault tests' proxy in front of every node | Not tried: all replication of 204 processes would pass through the load generator's JVM |
| Two topology files with different addresses | Not tried: clients take the directory from any node, so one from the gateway would send all of them through the proxy |
| Packet filters | Not tried: they need root or user namespaces |
| One host name that the gateway's three JVMs resolve to another loopback address (`jdk.net.hosts.file`) | Chosen. The proxy stands in for the other side on each address, so only connections that cross are relayed, and the nodes need no test hook |

Three of the first seven runs, at a load average of 200, missed their targets because the benchmark never saw the cluster unfenced:
it started to poll only after a query of all loans at second 10, and the fence can come at second 11. It now polls from the
fault on, queries the loans on another thread, and checks that the fence outlasts the lease (8.1 to 10.0 s after the fault).
