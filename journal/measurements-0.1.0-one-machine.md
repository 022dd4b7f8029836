# Measurements of 0.1.0 on one machine

These are the figures that release 0.1.0 (commit 4d09a33) published. They were measured at that commit or, where stated, an
earlier one, and the commands are that release's. [Performance](../docs/performance.md) has the current method and results.
"The floor" is a bare replicated log, and "the peer" is Aeron Cluster with a funds check.

These figures are for one machine. [On separate machines](measurements-0.1.0-separate-machines.md) has the others.

## The whole exchange on one machine

Hardware: a virtual machine that ran nothing else, with 32 AMD EPYC vCPUs, one virtio disk (ext4 without a journal) and
OpenJDK 17. Its host had other tenants. Settings are the defaults. Latencies are in ms, from the scheduled send time and from
the first order on, at 300,000 new orders/s plus about as many cancels and replaces.

A run *counts* if the audit passes, every request is answered, false rejects stay under 1 in 100,000, corrections finish in
their cycle and no backlog remains. `benchmarks/run load --preset tidemark` checks all of that. All nine runs below count.
Those with 204 processes used commit cc4dc24 and `--seed` 31 to 33, and the others 8539acc and 47 to 49.

| Setting | p50 | p99 | p99.9 | Worst second | Cancel p99 | [Reference](../docs/performance.md#reference-systems) p99, run alternately |
|---|---|---|---|---|---|---|
| 204 processes, 60 s, a leader killed | 40.3 | **105** | 137 | 141 | 258 | Floor: 17.4 |
| | 8.6 | **15.8** | 22.4 | 27.8 | 43.3 | 14.6 |
| | 9.4 | **19.4** | 30.2 | 35.6 | 50.6 | 16.4 |
| 204 processes, opening at 7 times the mean | 8.7 | 17.6 | 27.2 | 34.0 | 44.0 | |
| | 9.8 | 25.8 | 36.1 | 38.1 | 54.5 | |
| | 8.7 | 17.8 | 25.6 | 35.3 | 42.3 | |
| 12 processes on 16 cores, 30 s | 1.5 | 2.9 | 4.7 | 4.7 | 7.5 | Peer: 2.5 |
| | 1.4 | 2.8 | 4.6 | 4.9 | 7.1 | 2.2 |
| | 1.6 | 3.6 | 5.8 | 5.2 | 9.2 | 2.4 |

```sh
load='benchmarks/run load --preset tidemark --seed 31'
$load --kill-leader gateway-0
$load --scenario opening-burst --rate 43000 --duration 14
taskset -c 0-15 $load --gateways 2 --engines 1 --duration 30 --set log_retention_kib=8000000
```

The floor has 68 groups, and its figure is the better of two 15 s runs, with `--batch-interval-us` 10000 and 12000. The large
retention keeps snapshots out of the 16-core run, as the peer takes none either.

**The machine must be quiet.** During the first run, its start and its audit, the host took 1,125 core-seconds away, against 2
and 17 in the next two. In those two the slowest accept, failover included, took 56 ms. The three had 18, 30 and 0 false rejects
in 18 million orders. The cluster started in 52 to 63 s, and its largest process used 249 MB.
One more such run at commit 8539acc (`--seed 50`) counted too, with a p99 of 18.1 ms and a worst second of 38.1.
On a disturbed host, three 16-core runs had a p99 of 116, 3.8 and 15 ms, and the peer 16, 8.1 and 5.6.

| Target | Result |
|---|---|
| p99 within 1.25 times the floor | Met in two runs (1.08 and 1.19 times); **6.0** times in the disturbed one |
| Then 10 ms | **Missed**. Gateway intervals of 6, 7 and 8 ms gave 24, 25 and 20 ms, in one unaudited run each |
| On 16 cores, half the peer's p99 | **Missed**: 1.2 times. Half would be 1.2 ms, and the one-group floor has 1.2 to 1.3 ms. The peer's p99.9 is 17 to 19 ms, and its worst second 25 to 27 |
| p99.9 and the worst second within 2 times p99 | Met in the table; **2.1** times in the additional run |
| Cancel p99 within 2.5 times p99 | **2.5 to 2.7** times; 2.1 to 2.5 at the open |

### Against the baseline

The baseline (commit a85f257) alternated with the three 60 s runs, with `--duration 10 --skip-audit --set log_implementation=raft`. Its p99
was 1,064, 739 and 596 ms, and it rejected 12 to 21% of the orders.

### Latency against load

![Latency against load](data/one-machine-load.svg)

A dot is one run. Those below 300,000/s use `--rate N --duration 8 --skip-audit`, and the floor's interval is 10 ms.
`benchmarks/plot journal/data/one-machine-load.csv` draws it.

### Roofline

| Resource | Limit | Used at 300,000 orders/s |
|---|---|---|
| Disk write requests | Commits queue from about 45,000/s | 35,000 to 41,000/s, three for each sync |
| Disk bytes | Not measured; at least 680 MB/s | 280 MB/s: 0.9 KB an order over all replicas |
| Cores | 32 | 14 to 15 in the nodes: 50 µs an order |
| Loopback packets | Bound by the cores | 210,000 to 250,000/s |

The disk and packet ranges are from trials with gateway intervals of 11.5 and 9.5 ms; the default here is 10 ms.
The disk's request rate limits 68 groups to about one entry every 10 ms. An order waits up to that long for its gateway's next
entry, and then about 2 ms for the commit. That allows a p99 of 12 ms, and the best run is 1.3 times that. A cancel waits for
three entries.

A 60 s run uses up about all of the [preallocated](../docs/configuration.md) part of a log, and the busiest groups do so sooner.
From then until segments are recycled, a sync takes at least twice as long. Longer runs at this rate were not measured.
The journal has the experiments on [the disk](shared-disk.md), on [16 cores](speculation.md) and on
[the warm-up](warm-up.md).

## One group

These ran on one 32-core AMD EPYC virtual machine whose host had other tenants. A dependent load that missed the core's own
cache took 200 to 250 ns, and the speed of a thread varied by a third between runs. The first two tables are from an otherwise
idle machine, and the others from a shared one.

### What does not shard

Latencies are in ms. Each row has three runs.

| Case | Target, orders/s | Achieved | Accept p99 | Result |
|---|---|---|---|---|
| One contract | 500,000 | 499,800 or more | 8.0, 9.4, 15.7 | Met: all runs count |
| One member through one gateway | 1,000,000 | 534,000, 589,000, 581,000 | A growing backlog | **Missed** |
| The same, offered 400,000 | | 399,600 or more | 14, 43, 20 | All runs count |
| One engine | 1,000,000 | 998,000 or more sent | 107, 23, 641 | **Missed**: cancel p99 was 507 to 1,369, and 0.04%, 0.25% and 10% of the orders were rejected |

The gateway's leader spends 60% of its thread in the state machine, and almost half of that in prefetching. Its followers are
78 to 86% as busy, so a second thread for the sockets would not reach the target. The engine's leader is 81% busy, which
leaves little to catch up with after a stall. The journal has [the profiles](hot-groups.md).

```sh
load='benchmarks/run load --preset tidemark'
$load --duration 10 --scenario hot-contract --gateways 4 --engines 1 --accounts 7500 --rate 500000
$load --duration 4 --scenario hot-gateway --gateways 1 --engines 2 --accounts 4000 --rate 1000000 --skip-audit
$load --duration 10 --scenario hot-gateway --gateways 1 --engines 2 --accounts 4000 --rate 400000
$load --duration 8 --gateways 5 --engines 1 --accounts 9000 --rate 1000000 --skip-audit
```

### The check

The time to decide a new order, with its event and its message to the engine, at the busiest of 48 gateways at 300,000
orders/s. The target of 200 ns is **missed**. A batch holds about 10 orders here, too few for their cache misses to overlap.
The allocation, for all of the gateway's input, is about 1 KB in 100,000 orders.

| 100,000 orders | ns an order, in three JVMs | Bytes an order |
|---|---|---|
| The last | 326 ± 49, 361 ± 94, 351 ± 36 | 0.008 |
| The first | 458 ± 93, 417 ± 155, 469 ± 107 | 0.010 |

```sh
benchmarks/run check
```

### A replica with cold caches

Among 204 processes, a replica applies an entry every 10 ms, in code from the quick compiler, and finds nothing in the
processor's caches. The time includes each order's share of cancels, fills and other input.

| Group | Orders an entry | ns an order, five rounds |
|---|---|---|
| `gateway-3` | 55 | 4,204, 4,007, 3,505, 3,057, 3,478 |
| `engine-8` | 144 | 1,693, 1,675, 1,707, 1,633, 1,514 |

```sh
TIDEMARK_JAVA_OPTIONS='-XX:+UseSerialGC -XX:+UseTransparentHugePages -XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=0.1' \
  benchmarks/run cold-entries --group gateway-3
```

### FIX

Accept p50 / p99 in ms at one gateway. The runs of a row ran at the same time, on separate clusters, without an audit.

| New orders/s | Timed | With FIX | All binary (`--protocol binary`) |
|---|---|---|---|
| 6,250 | All | 3.0 / 11.5 | 2.2 / 7.1 |
| 25,000 | All (two runs) | 7.2 / 88, 29 / 145 | not run |
| 25,000, of which 9,400 use FIX (`--mixed`, two runs) | Those 9,400 | 3.8 / 24, 3.6 / 26 | 2.6 / 8.2, 2.1 / 8.4 |
| | The other members | 3.7 / 21, 3.2 / 20 | 2.6 / 8.4, 2.1 / 8.5 |

The target that FIX leaves the p99 of binary clients unchanged is **missed** at that rate.

```sh
benchmarks/run fix --gateways 1 --engines 1 --accounts 4000 --limit-room 1000 --duration 15 --rate 6250
```
