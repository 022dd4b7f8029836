# The baseline

The baseline is commit `a85f257951d8e97c6e25fc3432cc284c8e59908c`. Its default log is MicroRaft; the full-size figures
are for the purpose-built log.

Hardware: one virtual machine with 32 cores, 125 GiB and one disk, OpenJDK 17.0.15. Builds and simulations ran beside
every measurement, so the latencies are upper bounds. Compare later versions by running this commit again beside them.

## Full size

```sh
./tidemark generate --preset tidemark --scenario ordinary --seed 1 --rate 52000 --duration 30 --output exchange
./tidemark cluster start --exchange exchange --data data --set log_implementation=raft
./tidemark replay --data data --tape exchange/tape.csv --history history.csv.gz --report report.json
./tidemark audit --data data --history history.csv.gz
```

Memory is `VmHWM` and processor time is `utime + stime` from `/proc`, over the 204 processes. One run each.

| | Target | `296ee87`, earlier | Baseline | Baseline with `--java-option=-XX:CompileThresholdScaling=0.1` |
|---|---|---|---|---|
| Load average before the run | | 53 | 26 | 16 |
| Start of 204 processes | 90 s | 23.3 s | 24.8 s | 24.2 s |
| Largest process | 400 MB | 199 MiB | 202 MiB | 206 MiB |
| Idle, 15 to 20 s after the start | 2 cores | 2.35 | **2.18** | 2.09 |
| Idle, for 2 s after the replay | 2 cores | 2.49 | 1.99 | 1.73 |
| New orders/s over 30 s | 50,000 | 51,876 | 51,956 | 51,928 |
| Unanswered requests | 0 | 0 | 0 | 0 |
| Audit | clean | clean | clean | clean |
| Accept p50 / p99 / p99.9, ms | | 35 / 441 / 580 | 19 / 216 / 335 | 16 / 134 / 257 |
| Cancel p99, ms | | 548 | 250 | 132 |
| False rejects per 100,000 | | 3,011 | 892 | 73 |

The idle target is missed. Each event loop wakes about 50 times a second (the heartbeat interval is 50 ms), which costs
0.0085 core a process, and the thread that syncs the log adds 0.0012.

The nodes used about 650 core-seconds for the replay, some 21 cores. Nearly all false rejects are the market maker's
`credit_unavailable`: its refills did not arrive within the 100 ms for which an order is parked.

## The demo on two cores

From a fresh clone shortly before the baseline (`4e0c1bd`), with Maven's dependencies already downloaded:
`taskset -c 30,31 ./tidemark demo`. The build took 13 s and the demo 33 s, with a clean audit. On MicroRaft, 18 cold JVMs
on two shared cores gave an accept p99 of 1.7 s and 1.4% false rejects. An earlier run from the unpacked archive, at a
load average near 100, took 48 s, with 8.8% false rejects.
