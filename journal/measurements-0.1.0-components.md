# Measurements of 0.1.0's components

These are the figures that release 0.1.0 (commit 4d09a33) published. They were measured at that commit or, where stated, an
earlier one, and the commands are that release's. [Performance](../docs/performance.md) has the current method and results.
Some of the commands have been [removed](removed-benchmarks.md) since.

## Corrections

After a 7% move, on 4 shards, with about 10 positions per account and 60,000 fills/s:

| Accounts | All accounts recomputed | Of which applying entries | Entries | Longest entry |
|---|---|---|---|---|
| 90,000 | 81 to 98 ms | 31 to 48 ms | 5 | 11 ms |
| 900,000 | 747 to 808 ms | 307 to 368 ms | 44 | 12 ms |

The command is `benchmarks/run correction --accounts N --moves 4`, with `TIDEMARK_JAVA_OPTIONS='-XX:+UseSerialGC -Xms3g
-Xmn2g'` (`-Xms5g` for 900,000). It times the state machine, adds an assumed commit of 10 ms per entry, and checks every
member against a computation from scratch. The machine was a shared 32-core AMD EPYC at a load average above 40, on JDK 17.

## Channel pacing

The table is for 48 gateways and 16 engines at 700,000 messages/s, in simulated time with a 0.1 ms round trip and syncs of
0.1 to 0.5 ms. The latency is from a gateway to an engine and back, three commits in all. Each row is the output of
`benchmarks/run channels --flush-interval-us F --entry-interval-us E`, which does not depend on the hardware.

| Flush interval | Engine entry interval | Packets/s | Engine syncs/s | p50 | p99 |
|---:|---:|---:|---:|---:|---:|
| 0 | 0 | 624,000 | 74,700 | 2.1 ms | 2.8 ms |
| 5 ms | 0 | 294,000 | 74,200 | 4.7 ms | 7.5 ms |
| 10 ms | 0 | 153,000 | 63,700 | 7.4 ms | 12.5 ms |
| 0 | 2 ms | 544,000 | 17,600 | 2.9 ms | 4.2 ms |
| 5 ms | 5 ms | 294,000 | 8,000 | 6.9 ms | 11.3 ms |

## Reference data and margin

`benchmarks/run margin --exchange DIR` on the `tidemark` preset, on one thread of a 32-core AMD EPYC virtual machine that was busy with other work (load average 40). Ranges cover seven runs, the cold one included.

| Operation | 90,000 accounts | 225,000 accounts |
|---|---|---|
| Read and validate the CSV files (one run) | 1.2 s | 3.4 s |
| Read the binary file that a node loads | 25 to 33 ms | 37 to 67 ms |
| Requirement and profit of all accounts, 10 positions each | 27 to 39 ms | 101 to 114 ms |
| One `lot_margin` | 6 to 9 ns | 7 to 9 ns |

## The kill switch

`benchmarks/run kill-switch --data DIR` adds a member, rests 1,000 of its orders across all gateways and engines, and times
the HTTP request until the member has its last cancel. The target is 100 ms. Both runs were on one shared 32-core AMD EPYC
with one disk, at a load average near 80 from other work, and began during a `replay`:

| Cluster | Replay | First use | Later uses |
|---|---|---|---|
| 18 processes | 2,000 orders/s | 55 ms | 18 to 49 ms (9 rounds) |
| 204 processes, `warm_up_cpu_seconds=0` | 10,000 orders/s, in its last seconds | 121 ms | 70 to 96 ms (5 rounds) |

The API answers up to 32 ms later, after every group has confirmed.

## TLS

In one run each of the 16-core configuration [on one machine](measurements-0.1.0-one-machine.md), `--tls` raised the median accept latency from
2.1 to 2.8 ms and the nodes' CPU use from 7.6 to 9.8 cores. It raised p99 from 7.8 to 41 ms, nearly all of that in the first
two seconds; from the fifth second on, p99 was 6 to 7 ms.
