# Measurements of releases 0.3.0 and 0.4.0

The figures are for 48 gateways, 16 engines and 300,000 new orders/s of the [default workload](../docs/workloads.md).
[Performance](../docs/performance.md) has the method and the current results.

## Release 0.4.0

Commit fbf9f77 and release 0.3.0 (27204c1) ran alternately on the machine described below, with `benchmarks/run load --preset tidemark --seed 302 --duration 60`.
Every audit passed. No run [counts](../docs/performance.md#what-counts-as-a-run), because of its false rejects, and the second of 0.4.0 also ended with a backlog.

| Release | p50 | p99 | p99.9 | Worst second | False rejects in 100,000 | CPU time of an order, µs | Stolen cores |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 3.9 | 113 | 219 | 277 | **109** | 75.5 | 0.04 |
| | 4.8 | 184 | 269 | 569 | **373** | 75.7 | 0.68 |
| | 3.9 | 79 | 151 | 791 | **9.8** | 74.9 | 0.22 |
| 0.3.0 | 3.0 | 37 | 110 | 137 | **45** | 70.0 | 0.43 |
| | 2.6 | 27 | 61 | 76 | **4.3** | 69.5 | 0.05 |
| | 2.6 | 34 | 103 | 142 | **45** | 68.7 | 0.04 |

Runs of 20 s are better. Three of the earlier commit 7cb1732 had a p99 of 11 to 28 ms and 1.2 to 3.3 false rejects in 100,000, against 8.1 to 18 ms and 0.18 to 0.67 for 0.3.0.

With the spread rows replaced by one chain over all products, with ratios up to 1:20, each release ran once for 60 s. 0.4.0 passed its audit without a backlog, with a p99 of 343 ms and **2,247** false rejects in 100,000.
0.3.0 had 344 ms, and rejected 30% of its orders in an unaudited run. A slightly earlier commit of 0.4.0 rejected 25% on a host that withheld 6.6 cores.

```sh
./tidemark generate --preset tidemark --seed 302 --duration 60 --output chain
awk -F, 'NR == 1 {print "product_a,ratio_a,product_b,ratio_b,credit_rate"} NR > 2 {print p ",1," $1 "," NR * 7 % 20 + 1 ",0.5"} {p = $1}' chain/products.csv > chain/spreads.csv
benchmarks/run load --exchange chain
```

## Release 0.3.0

These figures were not measured again for 0.4.0. Two of these three runs count, and every audit passed.

Commit 11c80ab and [Aeron Cluster](../docs/performance.md#reference-systems) ran alternately on the same three tapes of 60 s, with default settings and no TLS. The virtual machine
has 32 AMD EPYC cores and 128 GiB, and shares its host with other tenants. It also ran the load generator, on the cores that the nodes had not pinned.

```sh
benchmarks/run load --preset tidemark --seed $SEED    # and again with --no-spreads --skip-audit
./tidemark generate --preset tidemark --seed $SEED --output exchange-$SEED
benchmarks/run peer --exchange exchange-$SEED --data peer-$SEED
```

Times are in ms, and are those of accepted orders unless named otherwise.

| System | Seed | p50 | p99 | p99.9 | Worst second | Cancel p99: off the book, confirmed | [False rejects](../docs/audit.md#false-rejects) in 100,000 | Cores | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|
| Tidemark | 201 | 8.2 | 29.7 | 44 | 51 | 43, 58 | 0.68 | 19.8 | 4.09 |
| | 202 | 2.7 | 9.0 | 16 | 22 | 10, 14 | 0.23 | 21.1 | 0.08 |
| | 203 | 2.8 | 39.6 | 76 | 87 | 55, 80 | **33** | 20.8 | 0.12 |
| Without spread rows, unaudited | 201 | 3.7 | 44.2 | 78 | 88 | ?, 92 | 0.35 rejected | 20.1 | 0.06 |
| | 202 | 3.3 | 30.8 | 123 | 161 | ?, 62 | **42** rejected | 20.7 | 0.52 |
| | 203 | 2.6 | 19.5 | 80 | 103 | ?, 36 | 0.16 rejected | 20.4 | 0.03 |
| Aeron Cluster | 201 | 1.3 | 2.2 | 7.1 | 11 | | | | 0.01 |
| | 202 | 1.3 | 2.1 | 7.6 | 14 | | | | 0.01 |
| | 203 | 1.3 | 2.1 | 8.2 | 15 | | | | 0.01 |

On a quiet host, a gateway's entry spends a mean of 0.25 ms in `queue`, 1.8 to 1.9 ms in `commit` and 0.02 ms in `apply`. A sync takes 0.5 ms, and 0.2 ms on
the idle disk. 1.8% of the orders miss their gateway's [slice](../docs/escrow.md) and need more than one commit, so they weigh on the p99.

The [other workloads](../docs/workloads.md#scenarios) ran once each at commit 78a76ff, with `--preset tidemark --seed 211`:

| `benchmarks/run` | p99 | False rejects in 100,000 | Stolen cores |
|---|---|---|---|
| `load --rate 30000 --duration 20` | 7.6 | 0.33 | 2.43 |
| `load --rate 100000 --duration 15` | 9.4 | 0.27 | 2.54 |
| `load --scenario opening-burst --rate 43000 --duration 14` | 19.1 | 0 | 0.49 |
| `load --limit-room 0 --quote-lifetime-ms 30 --duration 8` | 8.3 | 0.21 | 0.05 |
| `scenario market-maker-drain --utilization 90 --duration 8` | 78.6 | 0.21 | About 0.05 |
| `scenario position-limit-race --duration 4` | 9.0 | Exactly the limit in all eight races | About 0.02 |
| `scenario price-move --duration 8` | 27.9 | Not judged by the audit. **4,003** in a repeat on another machine | About 0.07 |

On 12 hosts of 8 cores with TLS, commit e9dcfb6 had a p99 of 36 to 45 ms and 1.8 and 7.0 false rejects in 100,000. A bare replicated log had 34 and 75 ms there, and
Aeron Cluster 16, 55 and 163 ms. [The journal](separate-machines.md) has all those runs, among them worse ones, with faults and higher rates.

[Failover times](../docs/guarantees.md#failover-times), as the longest time without a response, were 155 to 159 ms for a killed node, 174 to 299 ms for a paused
one and 36 to 64 ms for a handover, [on a small cluster](failover.md) and a busy machine.

The journal has earlier runs [on one machine](shared-nodes.md), [on separate machines](separate-machines-0.2.0.md),
[under tight limits](engine-slices.md) and [under failures](leader-placement.md). The other
[scenarios](../docs/scenarios.md), except `unfunded-flood`, were last run at full size [with release 0.1.0](measurements-0.1.0-failures.md).
