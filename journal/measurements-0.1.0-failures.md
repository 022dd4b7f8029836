# Measurements of 0.1.0 under failures

These are the figures that release 0.1.0 (commit 4d09a33) published. They were measured at that commit or, where stated, an
earlier one, and the commands are that release's. [Performance](../docs/performance.md) has the current method and results.

```
benchmarks/run scenario NAME --preset tidemark --seed 12 [OPTIONS]
```

The command starts a cluster, plays a [workload](../docs/workloads.md), [audits](../docs/audit.md) the logs and the history, and prints each
figure beside its target. It exits with 1 on a miss. For other hosts, create the cluster from `--write-exchange DIR` and pass
`--cluster DIR`; only the history is audited then.

The figures below are for 204 processes, 220 members, 90,000 accounts and 300,000 new orders/s, on a 32-core AMD EPYC virtual
machine with one disk and JDK 17. Its host had other tenants. Every run passed the audit. A second figure is from `--seed 13`.
Misses are in **bold**.

## The market maker drains a slice

`market-maker-drain --duration 8 --utilization N`, and `--duration 5` above 90%, where no target applies.

| Figure | Target | 70% | 90% | 95% | 100% |
|---|---|---|---|---|---|
| False rejects per 100,000 orders | < 1 | 0.04 | 0.33, 0.17 | 0.6 | 0.9 |
| The same, for the market maker | < 1 | 0 | 0, 0 | 0 | 0 |
| Ledger requests per 1,000 orders | < 10 | 3.4 | 3.5, 3.5 | 3.5 | 4.2 |
| Accept p99, ms | | 36 | 44, 51 | 118 | 95 |

The rejected orders were cancelled by their clients while they waited for credit. Released margin takes about 30 ms to come
back here, and a slower network raises the rate.

![False rejects against the market maker's use of its credit](data/false-rejects.svg)

The simulated series are at full size with a 3 ms round trip. The journal has the
[policy comparison](allocation-policy.md) and [the rules for slow refills](slow-refills.md).

## Ordinary traffic, floods and limit races

| Command | Figure | Target | Result |
|---|---|---|---|
| `ordinary --duration 6` | Slice hits, % | >= 99.9 | 99.9996 |
| | The same, in the first 20,827 checks | >= 99.9 | 99.98 |
| | The same, for the smaller half of the members | >= 99.9 | 100 |
| | Ledger requests per 1,000 orders | < 10 | 0.4 |
| `unfunded-flood --duration 10` | Ledger requests/s for 100,000 unfunded orders/s | < 100 | 18 |
| | Others' accept p99 without / with the flood, ms | Ratio <= 1.1 | 48 / 45 |
| `position-limit-race --duration 4` | Races that accept exactly the limit | 8 of 8 | 8 of 8 |

The flood runs in every other second. All 3,832 racers beyond a limit received that limit's code. Position limits of only a
few orders per gateway (`--limit-room 0`) were run only in simulated time: 99.98% hits, 8.7 requests per 1,000 orders and 0.6 false
rejects per 100,000.

## A 7% move

`price-move --duration 8`. The last column adds `--accounts 900000 --shards 4 --gateways 6 --engines 2 --rate 100000`, and both
its time targets are 1,000 ms.

| Figure | Target | 90,000 accounts | 900,000 accounts |
|---|---|---|---|
| Fills/s |  | 30,000 | 9,900 |
| All accounts recomputed, ms | <= 100 | 85, **107** | 493 |
| Mark to corrected credit at every gateway, ms | <= 250 | 154, 143 | 507 |
| Accept p99 in the other seconds, ms |  | 38, 35 | 8.6 |
| Accept p99 in that second, as a multiple | <= 1.5 | 0.8, 0.5 | 1.47 |
| Members that differ from a computation from scratch | 0 | 0, 0 | 0 |
| Margin calls |  | 11, 11 | 11 |
| Shortfall cancels |  | 992, 1,274 | 417 |

At full size, **4.0 and 2.2** orders in 100,000 were cancelled while they waited for credit. In simulated runs such orders come
from the leveraged members, whose slices hold one or two orders.
[Another entry](measurements-0.1.0-components.md#corrections) has the time of the recomputation alone.

## A gateway is lost

`gateway-loss --fault NAME` stops or cuts off all three replicas from second 3 to second 16. One member has funds for
1,000 lots and rests 300 at that gateway, of which 100 fill during the outage. It keeps ordering 900 elsewhere, or 700 where no
fence is due. A member of each shard withdraws.

| `--fault` | The gateway is | Checked beyond the figures below |
|---|---|---|
| `kill`, `pause` | Stopped | |
| `isolation` | Cut off from all groups and clients | |
| `partition`, `inbound`, `outbound` | Cut off from all groups, in both directions or in one | It accepts no opening order once its lease has ended |
| `shards` | Cut off from every shard | The same. Fills and the fence's cancels arrive before the repair |
| `one-shard` | Cut off from that member's shard; needs two shards | The same for that shard's members. The others have nothing in doubt, and trade and withdraw |
| `some-engines` | Cut off from every second engine | No fence and nothing in doubt. Exactly 1,000 lots are accepted, withdrawals complete, and the other engines' contracts trade |

A partition is a TCP proxy on that gateway's connections only. It needs Linux and a local cluster without TLS. As with dropped
packets, a one-way partition delivers in the open direction only until the connection times out after 2.5 s.
The runs below add `--duration 20`.

| Figure | Target | `kill` | `pause` | `one-shard` | `outbound --seed 11` |
|---|---|---|---|---|---|
| Members whose loan is shown as in doubt | All | 226 of 226 | 226 of 226 | 57 of 57 | 226 of 226 |
| Lots accepted before / after the fence | 300 / 900 | 300 / 900 | 300 / 900 | 300 / 900 | 300 / 900 |
| Fence to the acceptance of the 900 lots, ms | <= 1,000 | 185 | 79 | 115 | 121 |
| Fence to the answer to a waiting withdrawal, ms | >= 0 | 156 | 80 | 111 | 97 |
| Missed fills / cancels delivered in order | | 3,786 / 9,230 | 3,815 / 9,131 | None missed | 73 / 16,390 |
| Orders of the fenced epoch without a final event | 0 | 0 | 0 | 0 | 0 |

The other five faults met every target with `--seed 14`. The 900 lots were accepted 302 ms after the fence for `isolation`,
187 ms for `partition`, and 98 ms for `inbound` and `shards`.

## Deposits and withdrawals

`transfers --duration 8`. Members without funds are rejected on every gateway, deposit, and retry every 5 ms.

| Figure | Target | Result |
|---|---|---|
| Deposit sent to first acceptance received at a gateway, p99, ms | < 50 | 43, **53** |
| The same until that order was sent | | 30, 30 |
| Withdrawal, p99 of 109, ms | | 124, 98 |
| Members with wrong cash after every withdrawal is sent again | 0 | 0, 0 |

## Failover times

### On one machine

`benchmarks/run failover --rate 18750 --accounts 5625` runs 18 processes, with three gateways at their share of the peak
rate. The ranges cover nine trials, from three audited runs on 8-core AMD EPYC virtual machines.

| Fault of the leader | Gateway: slowest accept | Engine: slowest cancel | Ledger: deposit usable | Target |
|---|---|---|---|---|
| `kill -9` | 56 to 141 ms | 28 to 139 ms | 37 to 175 ms | 300 ms |
| Pause | 377 to **518 ms** | 369 to 418 ms | 373 to 429 ms | 500 ms |
| Handover | 13 to **93 ms** | 21 to **59 ms** | 16 to **58 ms** | 50 ms |

One of the 27 pauses and seven of the 27 handovers missed their target. The figures include the backlog, and the wait of a
gateway's new leader for its leases. A fourth run ended early because a restarted follower was not ready after 8 s, for an
unknown reason. The latest run, on a 32-core machine, took at most 115 ms for a kill, 445 for a pause and **70** for a
handover; two of its nine handovers missed the target.

| One follower of every group is | Accept p99 in the three runs |
|---|---|
| Healthy | 11.8, 6.0 and 3.9 ms |
| Slow: paused for 40 of every 50 ms | 7.3, 4.3 and 5.0 ms |
| Dead | 7.9, 4.8 and 5.3 ms |

### At full size

One run of 204 processes on 39 virtual machines with 4 cores each, without TLS, and six more for `replay --partitions 6`.
Their network is tunnelled, with round trips of a few milliseconds, and their processors differ in speed by up to a factor of two.

```sh
./tidemark generate --preset tidemark --scenario transfers --seed 11 --duration 80 --utilization 102 --output exchange
./tidemark cluster init --exchange exchange --hosts HOSTS --data prod --no-tls --set channel_flush_interval_us=10000 \
  --set engine_entry_interval_us=1000 --set ledger_entry_interval_us=1000 --set log_pipeline_depth=4 --set log_retention_kib=524288
```

Each fault hit a host that led a gateway and also an engine or a shard, at 300,000 new orders/s. The gap is the longest time
in which that gateway's client received nothing.

| Fault | Gap | Target |
|---|---|---|
| `kill -9` of the host's processes | 144 and 94 ms | 300 ms |
| Pause | 387 ms | 500 ms |
| Partition | 419 ms | 500 ms |
| One-way partition | **543 ms** | 500 ms |
| Power loss | 433 and 421 ms | 500 ms |
| Power loss on all hosts | About 27 s, of which about 20 s are the nodes' warm-up | |

The seven single-host faults caused 14 elections, and there was no other election before the last fault. All 49 million
requests were answered, and the verifier and the [audit](fault-tests.md#the-full-size-run) passed. 8.6% of the orders were false rejects, mostly ones
whose cancel overtook them while they waited.

## Soak

Two gateways, two engines and a shard ran on three 3-core virtual machines with TLS for 30 minutes. The tape was `generate
--scenario transfers --seed 7 --gateways 2 --members 40 --accounts 3750 --rate 12500 --duration 1800 --utilization 90`.

| Measure | Result |
|---|---|
| Requests | 46 million, all answered. The verifier passed. |
| Elections | None |
| Resident memory of a process, after 5 and after 30 minutes | 163 to 213 MB, and 169 to 233 MB |
| Growth between those times | Engines 5 to 9 MB, gateways 5 to 15 MB, the shard 21 to 23 MB |
| Live heap at the end | 23 to 43 MB |
| Largest data directory | 259 MiB, for a budget of 256 MiB that gateways and engines reached within 10 minutes |

The shard had filled neither its log budget nor its history of transfers.
