# Measurements of 0.2.0 on separate machines

At full size, 300,000 new orders/s, default settings and TLS, the order-to-accept **p99 is 94 to 106 ms, and no run counts**.
The target was half of Aeron Cluster's median p99, which was 28 ms. Release 0.1.0 was not run on these hosts or this tape; its
[published figures](measurements-0.1.0-separate-machines.md) are for 68 servers, no TLS and a tape that fits its limits.

## Hardware

12 servers with 8 vCPUs and 32 GiB, and 12 clients with 4 vCPUs, all virtual machines that share physical hosts with other
tenants. No host was left out. Their speeds can differ by a factor of 2. The network is a user-space tunnel, which took 0.5 to
0.7 cores of each server. One sampled server was about a third idle, and lost 2 to 9% of its time to the hypervisor. Simulator
seeds ran on other virtual machines during the first three rounds.

## Without faults

Commit 845c3ec, one node a server, tapes of 15 s from a seed that no tuning had used. The two systems ran alternately, Aeron
Cluster on a different set of three servers each time, with a fourth as its client. Times are in ms.

| System | p50 | p99 | p99.9 | Worst second's p99 | Cancel p99 | Rejects in 4,500,000 | Slice hit ratio | Leader changes |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Tidemark | 12.5 | 94 | 182 | 164 | 161 | 11,472 | 96.6% | 9 |
| | 12.5 | 106 | 205 | 167 | 181 | 13,002 | 96.4% | 18 |
| | 13.9 | 94 | 235 | 241 | 172 | 12,783 | 96.6% | 19 |
| Aeron Cluster | 2,163 | 6,648 | 6,726 | 6,746 | | 0 | | |
| | 7.8 | 13.1 | 17.4 | 18.8 | | 0 | | |
| | 13.5 | 28.3 | 34.4 | 35.6 | | 0 | | |

- Aeron Cluster's first run kept up with only 207,000 orders/s. It receives only the new orders, without TLS; Tidemark gets 14.2
  million requests.
- All of Tidemark's rejects are `cancel_requested`, except one `credit_unavailable` in the first run and one in the third. The
  tape cancelled these orders while they were still undecided. At 0.25 to 0.29%, they exceed the limit of 1 in 100,000.
- Every group had a leader 27 to 28 s after the nodes' start, against a target of 20 s. Each server led 5 or 6 groups.

## Bottlenecks

- About 3.5% of the credit checks miss the gateway's slice. An order that lacks lots is [decided at its engine](engine-slices.md),
  after three commits instead of one. That share exceeds 1%, so it sets the p99: even the best seconds have 44 ms, about 3.5 times the median.
- The other seconds reach 100 to 240 ms. Leaders moved 9 to 19 times in 15 s without any fault. Whether these handovers cause
  the slow seconds or only follow a slow host was not measured.
- A commit crosses the tunnel on shared cores. The median is within the range of Aeron Cluster's two good runs.

## With faults

One run each, with the same tape. The runs without faults have seconds as slow as these, so the fault's own cost is hidden in the noise.

| Fault of one server | Commit | p50 | p99 | Longest accept | `cancel_requested` | `credit_unavailable` |
|---|---|---:|---:|---:|---:|---:|
| Power loss at 8.3 s, no restart | 845c3ec | 11.3 | 90 | 615 | 19,149 | 1 |
| 20 ms of delay on what it sends, from 12.4 s | 845c3ec | 12.0 | 149 | 760 | 16,623 | 1 |
| The same from 4.7 s | c5c1298 | 10.8 | 66 | 337 | 9,221 | 13 |

| Run | p99 of each second, the fault's in bold |
|---|---|
| Power loss | 100, 42, 35, 34, 37, 49, 144, 162, **100**, 49, 58, 98, 266, 139, 47 |
| Delay from 12.4 s | 103, 45, 95, 64, 45, 373, 257, 164, 165, 133, 73, 108, **72**, 67, 58 |
| Delay from 4.7 s | 81, 69, 35, 34, **56**, 63, 36, 35, 37, 148, 40, 119, 70, 51, 74 |

- Of the five groups of the server that lost power, three had changed leader 0.5 s before, and two did 0.2 s after. They went to
  two neighbours.
- The delayed server gave up its five leaders within 0.8 s in one run, and 1.7 s in the other. Both times all five moved to
  the same neighbour, which then led 11 groups instead of 6.
- The last run was audited with its history, and **the audit passed**. It counted 13,726 false rejects, or 305 in
  100,000. The other runs were not audited.

## Commands

```sh
./tidemark generate --preset tidemark --duration 15 --seed 7351 --output exchange
./tidemark cluster init --exchange exchange --hosts $HOSTS --cores 8 --data cluster
# Start the nodes with the JVM options of their generated units. Then on client $I of 12:
./tidemark replay --data cluster --tape exchange/tape.csv --threads 1 --partitions 12 --partition $I --start-time $TIME \
  --report report-$I.json    # and --history history-$I.csv in the audited run
./tidemark merge reports --output report.json report-*.json
./tidemark merge histories --output history.csv history-*.csv
./tidemark audit --data cluster --history history.csv

export JAVA_TOOL_OPTIONS='-Daeron.pre.touch.mapped.memory=true -Daeron.archive.segment.file.length=1g
  -Daeron.rcv.status.message.timeout=5ms -Daeron.nak.unicast.retry.delay.ratio=10'
peer="benchmarks/run peer --hosts $THREE_HOSTS --base-port 12000 --mtu 16384 --term-length 2m --send-interval-us 500 --warm-up 2"
$peer --host-index $I --data peer
$peer --client-host $CLIENT --exchange exchange --report peer.json
```

## Simulator seeds

`tidemark simulate --seed 200000 --count 10000`, divided over the same machines, took 2 to 3.5 s of a core for each seed. At
845c3ec, 16 seeds failed.

| Seeds | Cause | Fix |
|---|---|---|
| 200160, 204684 | A shard that reached no engine fenced a gateway. No barrier existed, so the other shard never reclaimed the old epoch's credit, and withdrawals failed | A shard fences every epoch before the one of a lease request |
| 200716, 200821, 202389, 203691, 204417, 205348, 208393, 208564, 209160, 209288 | Each step of cancelling a lost gateway's orders waited 50 ms for that gateway | Steps ignore a lost gateway |
| 204752 | A shard resumed from a pause and at once fenced a gateway that had returned meanwhile | Fences wait 3 s after a pause |
| 200463 | The check compared the archive while an order that waited at its engine still traded | It repeats until no event arrives meanwhile |
| 204159 | The run paused a leader 0.1 s after another replica's restart, which is two faults in one group | It first waits for the recovery, and fails after 3 s |
| 209456 | The check's 1 s timeout outlived a fault that ended and started again | Each change of the faults has its own timeout |

With all fixes but the last, the same 10,000 seeds had only that last failure. At 1195f8c, the 16 seeds and 2,900 new ones
from 210000 passed.

`model/run --large` finished at 845c3ec, divided over four machines, in 23 minutes of their time in all. Every check gave its expected result.
