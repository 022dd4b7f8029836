# Measurements of 0.1.0 on separate machines

These are the figures that release 0.1.0 (commit 4d09a33) published. They were measured at that commit or, where stated, an
earlier one, and the commands are that release's. [Performance](../docs/performance.md) has the current method and results.
"The floor" is a bare replicated log, and "the peer" is Aeron Cluster with a funds check.

At full size and 300,000 new orders/s, the median run has an order-to-accept **p99 of 13.6 ms**. Latency counts from the
scheduled send time, from the first order on. [Another entry](measurements-0.1.0-one-machine.md) has the figures for one machine.

| Target | Measured | Met |
|---|---|---|
| p99 at most 1.1x the floor at one gateway's rate | 1.9x one floor group alone on quiet hosts; 1.03x 48 floor groups placed like the gateways | Only against the 48 groups |
| p99 at most half the peer's | 0.65x the median of its best settings | No |
| p99.9 and the worst second at most 2x p99 | 1.1x to 1.5x in two runs, and 2.3x in one | In two runs of three |
| Cancel p99 at most 2.5x accept p99 | 4x | No |
| 3,000,000/s with p99 within 2x | 1.5x to 1.7x in three runs of four, but all four have too many false rejects | No |
| 5,000,000/s | The two busiest engines saturate | No |

## Hardware

100 virtual machines with 6 vCPUs (AMD EPYC) and 24 GiB each, JDK 17, commit d13af89, TLS off. Their network is a user-space
tunnel with a round trip of about 2 ms. They share physical hosts with other tenants: a gateway's host typically lost 0.3
cores to the hypervisor, and the worst 1.7.

Before each run the hosts were ranked by their timer latency, and the worst 8 were left out. In rank order, 24 ran the
clients, 48 the gateways, 4 the ledger and 16 the engines. Each server had three replicas of different groups.

## 300,000 new orders/s

Tapes of 20 s. The three systems ran in three rounds. Every request was answered. Times are in ms.

| System | p50 | p99 | p99.9 | Worst second's p99 | Cancel p99 | Audit | False rejects in 6,000,000 |
|---|---:|---:|---:|---:|---:|---|---:|
| Tidemark | 5.4 | 16.2 | 36 | 37 | 52 | passed | 0 |
| | 5.6 | 13.6 | 19 | 15 | 79 | passed | 3 |
| | 5.2 | 13.6 | 20 | 15 | 55 | passed | 0 |
| A gateway's leader killed after 10 s | 5.1 | 13.2 | 20 | 15 | 52 | passed | 14 |
| Baseline (a85f257), `log_implementation=raft` | 7.1 | 18.3 | 29 | 31 | 57 | not run | |
| | 7.8 | 24 | 48 | 56 | 64 | not run | |
| | 7.3 | 19.8 | 34 | 35 | 62 | not run | |
| [Floor](../docs/performance.md#reference-systems), 48 groups | 5.1 | 13.0 | 19 | 15 | | | |
| | 5.3 | 15.1 | 22 | 18 | | | |
| | 5.1 | 13.2 | 26 | 25 | | | |

In the four audited runs the market maker had no false reject, the channels drained, the last correction pass took at most
116 ms, and only the killed leader changed. The slowest accept of the run with the kill took 91 ms.

The two small references ran on sets of four hosts, mostly at the same time as each other rather than in those rounds:

| System | Median p50 | p99 of each run |
|---|---:|---|
| Floor, one group at 6,250/s | 3.5 | 6.3, 6.9, 7.0, **7.1**, 7.2, 8.1, 9.5 |
| Peer at 300,000/s, best settings | 6.4 | 18, **21**, 219 |

The peer varies widely, and one shorter run reached 12.6 ms. `journal/reference-systems.md` has the other runs of both.

## More load

Tapes of 5 to 12 s, with one member sending 40%, one engine for every three gateways and one shard for every twelve. Every
request was answered. The tapes fit their credit, so count every reject as false. Nearly all those of the runs that kept up are
orders that were cancelled while they waited for credit.

| Gateways | New orders/s | Accept p99 of each run | Cancel p99 | Rejects in 100,000 |
|---:|---:|---|---|---|
| 6 | 375,000 | 11, 10 | 30, 33 | 0, 0.04 |
| 12 | 750,000 | 39, 17 | 77, 46 | 0.2, 0.1 |
| 24 | 1,500,000 | 20, 18 | 76, 89 | 0.6, 0.5 |
| 48 | 1,500,000 | 14 | 82 | 0.1 |
| 48 | 3,000,000 | 22, 23, 325 | 206, 858, 1,881 | 1.5, 64, 10,900 |
| 48, the busy engines on the best hosts | 3,000,000 | 21 | 81 | 2.8 |
| 48 | 5,000,000 | 129 | 1,653 | 10,000 |

Only the second run at 3,000,000/s was audited. It kept every promise, with 69 false rejects in 100,000. Each size was offered
a fixed rate, so the curve does not show its ceiling.

![Latency against load](data/separate-load.svg)

![Latency against the number of gateways](data/separate-scaling.svg)

## Six gateways

The runs above precede the present allocation policy and engine. Commit cc4dc24, which has both, ran at an eighth of the
size only: 6 gateways on 6 hosts, 2 engines and a shard on 3, and 3 clients with 4 vCPUs. No host was left out, and they were
noisiest in the first round. Tapes lasted 6 to 15 s. Every request was answered, and no order was rejected.

| System | New orders/s | p99 of each round, ms | Cancel p99 |
|---|---:|---|---|
| Tidemark | 37,500 | 19.8, 14.6, 11.1 | 46, 34, 38 |
| Floor, 6 groups | 37,500 | 24.2, 13.8, 12.6 | |
| Floor, one group | 6,250 | 16.1, 9.6, 6.2 | |
| Tidemark | 300,000 | 26.0, 12.4, 13.9 | 53, 33, 48 |
| Peer | 300,000 | 97.7, 35.2, 13.8 | |
| Tidemark, an eighth of 3,000,000 | 375,000 | 12.6 | 43 |
| Tidemark, an eighth of 5,000,000 | 625,000 | 15.7 | 78 |

Only the run at 375,000/s was audited, and it passed. Two engines share their load more evenly than sixteen, so the last rows
do not show that the full size carries eight times as much.

## Roofline

| Limit | Bound | Measured |
|---|---|---|
| Accept: three hops of 1 ms and one sync of 0.15 ms | 3.2 ms | p50 1.7x that |
| Cancel: nine hops, three syncs and two waits of half a commit for a channel's packet | 12 ms | p50 2.4x that |
| Packets: a host's round trip grows from about 20,000 messages/s | | This and stolen CPU time are the likely causes of both gaps |
| An engine's single thread | | The busiest is about 80% busy at 3,000,000/s |
| A gateway's single thread | | Under 50% busy at 62,500/s |

## Commands

```sh
./tidemark generate --preset tidemark --duration 20 --output exchange
./tidemark cluster init --exchange exchange --hosts $HOSTS --no-tls --data cluster
# Assign the hosts in cluster.toml, and start the nodes as install.md describes. Then on client $I of 24:
PARTITION="--threads 1 --partitions 24 --partition $I --start-time $TIME"
./tidemark replay --data cluster --tape exchange/tape.csv $PARTITION --report report-$I.json --history history-$I.csv
# With all reports, histories and node directories on one machine:
./tidemark merge reports --output report.json report-*.json
./tidemark merge histories --output history.csv.gz history-*.csv
./tidemark audit --data cluster --history history.csv.gz
```

| Runs | Differences |
|---|---|
| More load | `generate --rate 3000000 --duration 6`, or `5000000` and `5`; `--gateways`, `--engines` and 1,875 `--accounts` a gateway; `--set log_retention_kib=4194304`; nodes with `-Xms3g -Xmn1g`; `replay --threads 2`, and `--speed 0.5` for 48 gateways at 1,500,000/s |
| Six gateways | `generate --gateways 6 --engines 2 --accounts 11250 --seed 21 --rate N`, and the options for more load; at 37,500/s, the default heap and one thread |
| Floor | `benchmarks/run floor --hosts $HOSTS --groups 48 --pipeline-depth 16 --send-interval-us 500 --warm-up 2 $PARTITION`. For one group, `generate --gateways 1 --accounts 1875 --rate 6250` |
| Peer | `benchmarks/run peer --hosts $HOSTS --mtu 16384 --term-length 2m --send-interval-us 500 --warm-up 2`, with `-Daeron.pre.touch.mapped.memory=true -Daeron.archive.segment.file.length=1g -Daeron.rcv.status.message.timeout=5ms -Daeron.nak.unicast.retry.delay.ratio=10` |
