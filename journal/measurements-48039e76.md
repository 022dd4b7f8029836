# Measurements of 48039e76, an earlier commit of 0.5.0

[Performance](../docs/performance.md) has the method and the current results.

The figures are for 48 gateways, 16 engines and 300,000 new orders/s of the [default workload](../docs/workloads.md), plus their cancels
and replaces. Release 0.5.0 (commit 48039e76) and release 0.4.0 (a3958151) ran alternately, with default settings and no TLS. The virtual machine
has 32 AMD EPYC cores and 128 GiB, and shares its host with other tenants. It also ran the load generator.

```sh
benchmarks/thread-times 50 benchmarks/run load --preset tidemark --seed 411 --duration 60
```

Times are in ms, and are those of accepted orders unless named otherwise.

| Seed | Release | p50 | p99 | p99.9 | Worst second | Cancel p99: off the book, confirmed | [False rejects](../docs/audit.md#false-rejects) in 100,000: all, worst market maker | CPU time of an order, µs | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|
| 411 | 0.4.0 | 28.9 | 598 | 2,589 | 3,375 | unknown, 818 | Unaudited; 4.6 million rejects | 61.9 | 8.07 |
| | 0.5.0 | 9.4 | 307 | 610 | 660 | 120, 371 | **1,821, 4,541** | 77.0 | 4.82 |
| 412 | 0.4.0 | 15.3 | 511 | 945 | 1,012 | unknown, 592 | Unaudited; 2.0 million rejects | 68.3 | 5.16 |
| | 0.5.0 | 10.8 | 269 | 488 | 500 | 144, 360 | **2,695, 6,605** | 74.6 | 5.54 |
| 413 | 0.4.0 | 3.1 | 18.0 | 41 | 60 | 26, 36 | **1.14, 6.9** | 73.4 | 0.02 |
| | 0.5.0 | 2.2 | 52.4 | 319 | 512 | 162, 128 | **143, 354** | 85.6 | 0.07 |

No run [counts](../docs/performance.md#what-counts-as-a-run). Four passed their audit but had too many false rejects, and two of 0.4.0 reached a timeout of 290 s before their audit had ended.
Only the last pair had a quiet host. There 0.5.0 has the lower median, but **a higher p99, more false rejects and more CPU time than 0.4.0**.
With about 5 cores stolen both are overloaded, and 0.5.0 has the lower latencies. [The journal](where-time-goes.md#after-flow-control-and-the-leaders-loops) shows where the time goes.

## Variants

Each ran once on commit b226cc04, on another machine of that kind, with `--preset tidemark --seed 414` and a tape of 20 s unless stated.
Every audit passed, but only the run at 30,000 orders/s counts. The stolen time varies, so small differences mean nothing.

| `benchmarks/run` | p50 | p99 | p99.9 | False rejects in 100,000 | Nodes' cores | Stolen cores |
|---|---|---|---|---|---|---|
| `peer` ([Aeron Cluster](../docs/performance.md#reference-systems), no audit) | 2.0 | 11.6 | 24 | | | 1.41* |
| `load` | 4.3 | 86 | 444 | **401** | 25.0 | 1.68 |
| `load --cores 27` (leaders and followers share loops) | 5.6 | 32 | 94 | **5.5** | 22.6 | 3.84 |
| `load --clients 21` | 11.7 | 339 | 731 | **6,543** | 24.2 | 0.78 |
| `load --tls` | 5.1 | 162 | 360 | **339** | 25.1 | 1.91 |
| `load --kill-leader gateway-0` | 15.6 | 1,332 | 3,637 | **8,244** | | 5.61 |
| `load --rate 30000` | 1.7 | 8.7 | 16 | 0.17; 1.7 for one smaller market maker | 20.8 | 2.06 |
| `load --rate 450000`, 10 s | 3.3 | 149 | 925 | **8,667** | 26.4 | 0.12 |
| `scenario market-maker-drain --utilization 90`, 8 s | 16.8 | 549 | | **21,824** | | 0.39* |
| `fix --protocol java --clients 21`, 10 s, no audit | 73 | 5,075 | 6,353 | **1.24 million rejects** of 3 million orders | | 0.00* |
| `fix`, 10 s | No result: a gateway closed a connection | | | | | 0.00* |

An asterisk marks a mean over the whole command instead of the tape. One process of `MemberClient`s reached only 166,000 orders/s. Neither that nor the failure of `fix` is traced.

## Not measured

Ten minutes, separate hosts, failover times, `state-machines`, the chain of spreads and the other [scenarios](../docs/scenarios.md) were not measured on these commits, and no variant ran on 0.4.0 beside them. The journal has the results of
[an earlier commit of 0.5.0](measurements-17cf54b4.md) and [of 0.3.0 and 0.4.0](measurements-0.3.0-0.4.0.md), and links to earlier ones.
