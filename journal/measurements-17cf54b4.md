# Measurements of 17cf54b4, an early commit of 0.5.0

The figures are for 48 gateways, 16 engines and 300,000 new orders/s of the [default workload](../docs/workloads.md), plus their cancels
and replaces. Ten minutes are not measured.

Release 0.5.0 (commit 17cf54b4, before its last bug fixes) and release 0.4.0 (a3958151) ran alternately, with default settings and no TLS. The virtual machine
has 32 AMD EPYC cores and 128 GiB, and shares its host with other tenants. It also ran the load generator.

```sh
benchmarks/thread-times 50 benchmarks/run load --preset tidemark --seed 302 --duration 60
```

Times are in ms, and are those of accepted orders unless named otherwise.

| Release | p50 | p99 | p99.9 | Worst second | Cancel p99: off the book, confirmed | [False rejects](../docs/audit.md#false-rejects) in 100,000: all, worst market maker | CPU time of an order, µs | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 3.1 | 13.6 | 51 | 80 | 18, 31 | 0.72, **2.6** | 73.3 | 0.08 |
| | 3.5 | 99.6 | 502 | 696 | 118, 257 | **612, 1,160** | 73.7 | 0.21 |
| | 6.0 | 30.3 | 105 | 136 | 47, 63 | **1.14, 3.2** | 69.4 | 3.01 |
| 0.4.0 | 4.8 | 118.5 | 202 | 226 | 116, 142 | **78, 184** | 76.0 | 0.61 |
| | 5.4 | 77.3 | 144 | 166 | 100, 138 | **205, 487** | 74.7 | 0.05 |
| | 3.4 | 36.1 | 83 | 111 | 43, 61 | **1.86, 7.8** | 74.8 | 0.02 |

Every audit passed, but no run [counts](../docs/performance.md#what-counts-as-a-run), because of its false rejects. The two releases' latencies overlap, and the run with the most false rejects is one of 0.5.0.
[Aeron Cluster](../docs/performance.md#reference-systems) had a p50 of 1.3, a p99 of 2.4 and a p99.9 of 13.5 in one run of 30 s, on another machine of that kind with 0.01 cores stolen.
[The journal](where-time-goes.md) shows where the time goes.

## Other workloads

Each ran once with `--preset tidemark --seed 302`. Here 0.5.0 is commit f599af15, which precedes the [changes of the commit path](commit-path.md). Every audit passed, and no run counts.

| Workload | Release | p50 | p99 | False rejects in 100,000 | Stolen cores |
|---|---|---|---|---|---|
| `scenario market-maker-drain --utilization 90 --duration 8` | 0.5.0 | 45 | 689 | **26,510** | 0.07, over the whole command |
| | 0.4.0 | 25 | 688 | **17,873** | 0.27, over the whole command |
| One chain of spreads over all products, 20 s | 0.5.0 | 9.7 | 76 | **4.6** | 3.53 |
| | 0.4.0 | 9.6 | 80 | **15** | 2.86 |

The drain overloads both releases: 0.5.0 rejected 286,054 of 2.4 million orders as `overloaded`, and 0.4.0 148,092. The cause is not traced.
The chain has ratios up to 1:20, and [equities that fit it](where-time-goes.md#the-chain-of-spreads).

`benchmarks/run state-machines` gave these CPU times of an order on one replica, in µs, as the median and range of three rounds:

| Release | Gateway | Engine | Ledger |
|---|---|---|---|
| 0.5.0 | 5.4 (4.9 to 7.4) | 1.0 (1.0 to 1.3) | 0.69 (0.63 to 0.75) |
| 0.4.0 | 6.8 (6.4 to 11.3) | 1.5 (1.4 to 1.7) | 1.46 (1.44 to 1.60) |
