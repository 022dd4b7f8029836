# Measurements of 0.3.0 on separate machines

**No run counts.** On 12 hosts with TLS at 300,000 new orders/s, commit e9dcfb6d has an accept p99 of 36 to 45 ms, and 1.8 and 7.0
false rejects in 100,000 in its two audited runs. Release 0.2.0 does not keep up on these hosts. Every audit that ran passed.

## Hardware and method

Servers have 8 AMD EPYC vCPUs and 32 GiB, and clients 4 vCPUs (8 in the later fault runs). All are virtual machines that share physical hosts with other
tenants, and whose speeds can differ by a factor of 2. No host was left out. The network is a user-space tunnel on the same cores,
with a round trip of 1 to 3 ms when idle. Its TCP uses BBR. Up to three clusters ran at once on different virtual machines, which may have
added to each other's stolen time.

Times are in ms. *Stolen* is the number of a server's 8 cores that the hypervisor withheld during the tape: the mean, and the worst
server. *Rejects* are those of new orders. *Start* lasts until every replica is ready.

- *e9dcfb6d* also had the change of 2f655a6d, which affects only a restart after a crash.
- *42d861bc+* also had that change and the prototype 8a209b9a, which was then removed.
- Most runs called the classes of `tidemark replay` from a launcher that reads the tape before the start time is fixed.
- Each run used a new cluster. Tapes of at most 30 s overweight the open, and do not show the steady state.

## 12 hosts at 300,000 orders/s

Tapes of 20 s. The systems ran alternately for the seeds up to 9203. Aeron Cluster used a different three of the servers each time, and the floor
had 48 groups on all twelve. Both receive only new orders, without TLS. Release 0.2.0 played a tape from its own generator.

| System | Seed | p50 | p99 | p99.9 | First second | Worst second | Cancel p99 | Rejects | False in 100,000 | Start, s | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 668a515b, 15 s | 9101 | 11.2 | 34 | 50 | 31 | 45 | 62 | 95 | 2.1 | 28 | 1.0, 2.2 |
| e9dcfb6d | 9201 | 11.5 | 45 | 271 | 283 | 283 | 84 | 324 | 7.0 | 41 | 1.2, 2.3 |
|  | 9202 | 10.6 | 36 | 59 | 38 | 48 | 65 | 97 | 1.8 | 33 | 1.1, 2.8 |
|  | 9203 | 12.1 | 42 | 71 | 40 | 67 | 74 | 126 | not audited | 26 | 1.3, 2.3 |
| e9dcfb6d, CUBIC on all hosts | 9201 | 11.9 | 90 | 684 | 32 | 901 | 140 | 18,603 | 456.4 | 26 | 1.5, 5.6 |
|  | 9202 | 12.5 | 40 | 69 | 47 | 65 | 69 | 116 | 3.0 | 30 | 1.3, 2.3 |
| 42d861bc+ | 9301 | 13.9 | 51 | 101 | 156 | 156 | 88 | 253 | 4.9 | 26 | 1.6, 2.8 |
|  | 9302 | 11.4 | 138 | 838 | 259 | 901 | 191 | 2,405 | 86.8 | 32 | 1.3, 3.4 |
|  | 9303 | 12.9 | 43 | 66 | 42 | 55 | 79 | 183 | 3.6 | 33 | 1.3, 2.3 |
| d74faf4 (254,123/s) | 9303 | 59.2 | 3,318 | 3,617 | 287 | 3,588 | 3,566 | 489,619 | not audited | 25 | 1.4, 3.5 |
| Aeron Cluster, 15 s | 9101 | 5.6 | 14 | 25 | 16 | 26 |  |  |  |  | 0.4, 0.7 |
| Aeron Cluster | 9201 | 7.0 | 16 | 21 | 19 | 22 |  |  |  |  | 0.6, 0.8 |
|  | 9202 | 12.5 | 55 | 77 | 15 | 82 |  |  |  |  | 1.1, 1.5 |
|  | 9203 | 18.3 | 163 | 187 | 55 | 190 |  |  |  |  | 1.5, 2.7 |
| The floor, 15 s | 9101 | 9.5 | 32 | 50 | 49 | 49 |  |  |  |  | 1.7, 3.2 |
| The floor | 9201 | 11.6 | 75 | 231 | 29 | 252 |  |  |  |  | 2.1, 4.4 |
|  | 9202 | 8.6 | 34 | 63 | 42 | 55 |  |  |  |  | 1.6, 4.1 |

One virtual machine was lost after the tape of seed 9203. That cost its audit, and the floor's and CUBIC's runs of that seed. In Aeron Cluster's
last run the client itself was late by 54 ms at p99.

## The bottleneck

The hosts set the latency: the floor, which has no risk logic, has a p50 of 9 to 12 ms on them. In the first run:

- A gateway's entry waited 1.3 ms and committed in 5.6 ms, of which the sync took 0.75 ms. The other 4 ms of the median lie between client and leader.
- A server spent 1.3 cores in user code and 1.9 in the kernel, and lost 1.0. No loop used more than 0.44 cores.
- It received 47,000 and sent 66,000 TCP segments a second. That counter includes the tunnel's own segments.

Nothing that was tried gained more than the noise. To compare under equal conditions, a throw-away build of 668a515b switched all nodes and clients among six
variants once a second. These are the medians of each variant's 21 seconds, over seven runs:

| Variant | p50 | p99 |
|---|---|---|
| Defaults: pauses of 400 and 800 µs, depth 3 | 12.5 | 44 |
| Depth 8 | 12.4 | 42 |
| Depth 8, pauses of 1,000 and 1,500 µs, client writes every 1 ms | 12.3 | 43 |
| Shared connections every 3 ms instead of 1.5, client writes every 1 ms | 11.6 | 41 |
| Depth 8, pauses of 100 and 400 µs, shared connections every 0.7 ms | 12.0 | 48 |
| Gateway loops poll | 12.2 | 45 |

The whole runs, on seed 1. The last had its own variants, with pauses of up to 2.5 ms, whose p50 was up to 3 ms worse.

| Gateway loops | Pinned | TCP | p50 | p99 | p99.9 | First second | Worst second | Cancel p99 | Rejects | False in 100,000 | Start, s | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | Yes | BBR | 12.7 | 151 | 305 | 319 | 319 | 174 | 185 | not audited | 28 | 1.4, 3.1 |
| 3 | No | BBR | 12.0 | 43 | 64 | 42 | 62 | 81 | 174 | not audited | 56 | 1.4, 4.8 |
| 3 | No | CUBIC | 12.0 | 47 | 113 | 54 | 397 | 85 | 757 | not audited | 34 | 1.2, 3.8 |
| 1 | Yes | BBR | 12.1 | 180 | 422 | 459 | 459 | 275 | 173,534 | not audited | 29 | 1.4, 3.4 |
| 1 | No | BBR | 13.4 | 143 | 343 | 352 | 352 | 166 | 467 | not audited | 40 | 1.7, 5.2 |
| 1 | No | BBR | 13.2 | 51 | 90 | 43 | 83 | 91 | 112 | not audited | 27 | 1.5, 4.6 |
| 1 | No | CUBIC | 9.4 | 34 | 73 | 81 | 81 | 61 | 237 | not audited | 26 | 0.8, 2.4 |
| 1, depth 32, other hosts | No | BBR | 11.8 | 57 | 124 | 83 | 139 | 105 | 375 | not audited | 29 | 1.3, 3.7 |

The two pinned runs were the worst here, but the very first run was pinned too, and was the best. Since e9dcfb6d a host with 8 cores pins nothing, and the depth is 6.

### False rejects

In the quiet runs all rejects are `cancel_requested`, about 5 a second against a limit of 3, and most are those of ordinary members. A sixth to a third fall into
the first second. They follow the commit time: `benchmarks/run policies --preset tidemark --duration 2 --commit-us 9000` gives 11.7 in
100,000 for the first 2 s. The policy was not changed.

### The open, and a wrong guess

In about half of the runs the first second has a p99 of 150 to 550 ms. The guess was that BBR paces a quiet connection at its old rate, because four runs
with CUBIC on all hosts opened with 32 to 81 ms. Commit 8a209b9a replaced BBR on the nodes' sockets. Its runs opened with 42 to 259 ms, so 5e05caff
removed it. Twelve alternating runs of 4 s at e9dcfb6d then gave these first seconds:

| Set of hosts | BBR | CUBIC on servers and clients |
|---|---|---|
| First | 242, 375 | 44, 477 |
| Second | 229, 309 | 237, 223 |
| Third | 49, 79 | 49, 92 |

So the slow open follows the hosts. The next guess, not tested, is that the warm-up ends by elapsed time and leaves code uncompiled on a slow host.

## Start

Twelve hosts are ready after 25 to 41 s, once 57 s, against a target of 20 s. One node took 2.3 s until its warm-up, 22 s for it, and 2.8 s to open its
state and heap. The slowest host decides. One run with `warm_up_cpu_seconds=12` still took 34 s, with 1.9 cores stolen, and its first two seconds had a p99 of 510 and 651 ms.

## Faults

Tapes of 30 s with seed 9211 on 12 hosts. Each run has several faults in turn, on different hosts. Its totals include a slow open, which
caused 2,475 of the rejects in the first run with lost hosts. A usual second has a p99 of about 40 ms and up to 20 rejects.

| Faults | Commit | p50 | p99 | p99.9 | First second | Worst second | Cancel p99 | Rejects | False in 100,000 | Start, s | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slow hosts | e9dcfb6d | 12.5 | 166 | 449 | 545 | 545 | 195 | 292 | 3.9 | 37 | 1.4, 3.8 |
|  | 42d861bc+ | 14.4 | 141 | 4,309 | 131 | 5,308 | 2,363 | 353,117 | 5,397.3 | 26 | 1.3, 2.7 |
| Lost hosts | e9dcfb6d | 15.2 | 142 | 675 | 453 | 782 | 193 | 3,778 | 71.5 | 29 | 1.7, 3.1 |
|  | 42d861bc+ | 14.0 | 67 | 218 | 203 | 614 | 113 | 1,406 | 21.9 | 34 | 1.5, 3.4 |
| Power loss | e9dcfb6d | 14.3 | 15,458 | 16,630 | 313 | 16,908 | 15,491 | 4,560,177 | 52,959.9 | 32 | 0.2, 0.6 |

| Fault of one host | e9dcfb6d | 42d861bc+ |
|---|---|---|
| 20 ms of delay for 7 s | No handover; p99 65 to 88 throughout. One follower was slow itself, and a leader must be slow against both | Leaders left after 0.9 s; p99 172, 122, then 45 to 68 |
| Disk at 100 operations/s | Leaders left after 0.8 s; p99 at most 48 | Leaders left after 1.2 to 1.5 s; p99 247, during handovers of another host |
| 32 busy loops for 8 s | No effect: the host led no group | **Three leaders stayed for 5 to 8 s; p99 5,308; 353,000 rejects** |
| Link to a host without common groups broken for 4 s | p99 at most 58; no further rejects | p99 at most 56; no further rejects |
| Process paused for 3 s | Elected within 0.2 s, all nine on one neighbour; p99 782; 1,060 rejects | Ready after 0.16 to 0.6 s; p99 131; no further rejects |
| Cut off for 3 s | Elected within 0.4 s; p99 124; no further rejects | p99 134; 124 rejects |
| Process killed | Elected within 0.2 s; p99 90; no further rejects | Ready after 0.17 to 0.66 s; p99 614; 839 rejects |

- The starved leader chose a successor after 0.9 s, and again every 1 to 3 s, but most of these handovers did not complete. With delays of 150 to 740 ms its pipeline
  probably could not drain within the handover's 350 ms, while its late heartbeats prevented an election. Since 29cdd707 such a leader resigns; that was not measured on separate hosts.
- An earlier unaudited run at 668a515b had a kill, a pause and a starved host. Their worst seconds had a p99 of 1,098, 496 and 1,212 ms, and 342,000 orders were rejected.

### Power loss on all hosts

All twelve lost power 6.4 s into the tape, and restarted 1.3 s later. **The audit passed, and every request got a response.** The gateways were ready
14 s after the restart, against a target of 10 s. The median was back at 14 ms for the orders of the next second, but rejects continued for 7 s more.

The warm-up alone would have taken 22 s, so 2f655a6d skips it after a crash. A power loss with the warm-up was not run. Nodes listened after 4.5 to 13 s.
A restarted group needs all three replicas, and a gateway a lease from every shard, so the slowest host decides.

## More hosts and higher rates

One run each, with seed 9111 at 668a515b, and 9211 or 9311 later. The files of four runs at 668a515b were deleted before their audit by a mistake in the scripts.

| Hosts | Orders/s | Tape, s | Commit | p50 | p99 | p99.9 | First second | Worst second | Cancel p99 | Rejects | False in 100,000 | Start, s | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 150,000 | 15 | 668a515b | 17.1 | 52 | 75 | 47 | 66 | 91 | 83 | not audited | 29 | 1.1, 2.2 |
|  | 300,000 | 15 | 668a515b | 13.9 | 121 | 323 | 315 | 330 | 163 | 67 | not audited | 29 | 0.9, 2.4 |
|  | 600,000 | 15 | 668a515b | 22.2 | 383 | 609 | 614 | 614 | 447 | 6,431 | not audited | 30 | 0.7, 1.1 |
| 12 | 150,000 | 15 | 668a515b | 10.8 | 39 | 57 | 51 | 51 | 70 | 103 | not audited | 29 | 1.1, 3.0 |
|  | 600,000 | 15 | 668a515b | 16.5 | 445 | 695 | 696 | 696 | 516 | 3,806 | not audited | 31 | 1.4, 3.7 |
|  | 600,000 | 15 | 42d861bc+ | 16.2 | 268 | 468 | 473 | 473 | 380 | 31,629 | 673.5 | 31 | 1.2, 2.6 |
| 24 | 600,000 | 15 | 42d861bc+ | 15.9 | 119 | 233 | 239 | 239 | 174 | 777 | 17.9 | 33 | 1.5, 2.9 |
|  | 1,000,000 | 9 | 42d861bc+ | 19.2 | 543 | 1,019 | 1,016 | 1,016 | 602 | 41,733 | 901.9 | 40 | 1.5, 3.6 |
| 48 | 300,000 | 15 | 42d861bc+ | 10.8 | 74 | 222 | 221 | 221 | 119 | 195 | 4.9 | 32 | 1.4, 3.6 |
|  | 1,000,000 | 9 | 42d861bc+ | 25.2 | 675 | 1,382 | 1,368 | 1,368 | 958 | 185,270 | 3,143.4 | 42 | 2.0, 4.5 |
|  | 2,000,000 | 6 | 42d861bc+ | 30.3 | 1,512 | 1,650 | 1,565 | 1,614 | 1,626 | 1,893,689 | not audited | 37 | 1.7, 3.6 |
| 12, `--nodes 204` | 300,000 | 15 | 668a515b | 42.8 | 1,317 | 1,731 | 1,769 | 1,769 | 1,686 | 1,647,148 | not audited | 79 | 0.4, 0.5 |
| 24, `--nodes 204` | 300,000 | 15 | 42d861bc+ | 17.2 | 397 | 798 | 733 | 840 | 459 | 13,847 | 503.9 | 52 | 1.2, 3.5 |

- No rate counts, so there is no curve. The rejects of every unaudited run exceed the limit as well.
- After the first 3 s, 6 hosts keep up with 600,000/s at a p50 of 22 ms, and 24 hosts with 1,000,000/s at 18 ms and a p99 of 63 to 108 ms. 48 hosts were no better than 24.
- At 2,000,000/s the cluster responded to 1,697,000/s and rejected 16%. The load generators were late too.
- `--nodes 204` keeps up on 24 hosts after its first 3 s, at a p50 of 17 ms. On 12 hosts it uses all cores, and rejects 37%.

## Commands

```sh
./tidemark generate --preset tidemark --duration 20 --seed $SEED --output exchange
./tidemark cluster init --exchange exchange --hosts $HOSTS --cores 8 --data cluster
# Start the nodes with the JVM options of their generated units. Then on client $I of 12:
./tidemark replay --data cluster --tape exchange/tape.csv --threads 1 --partitions 12 --partition $I --start-time $TIME \
  --report report-$I.json --history history-$I.csv
./tidemark merge reports --output report.json report-*.json
./tidemark merge histories --output history.csv history-*.csv
./tidemark audit --data cluster --history history.csv

# The references, with --host-index and --data on the servers, and --exchange on the clients:
benchmarks/run floor --hosts $HOSTS --groups 48 --pipeline-depth 8 --send-interval-us 500 --warm-up 2
benchmarks/run peer --hosts $THREE_HOSTS --mtu 16384 --term-length 2m --send-interval-us 500 --warm-up 2
```

Aeron Cluster had the properties of [the earlier measurement](separate-machines-0.2.0.md#commands). Several tuning runs have no result, because a client missed the start time or the run was stopped.
