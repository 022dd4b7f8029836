# Running many node JVMs on one machine

The full-size cluster is 204 JVMs on 32 cores, and the demo 18 on two. Each loads and compiles the same code by itself.
All figures are single runs on a shared 32-core virtual machine; processor time is more reliable than wall time there.

## The optimizing compiler

The first guess was that tiered compilation would pay for itself within a 30 s run. It did not. At 50,000 new orders/s:

| 204 nodes on 32 cores | Tiered | `-XX:TieredStopAtLevel=1` |
|---|---|---|
| Start | 32.7 s, 910 core-seconds | 20.5 s, 517 core-seconds |
| Processor time of the replay | 1,037 core-seconds | 716 core-seconds |
| Accept p50 / p99 | 117 / 1,409 ms | 22 / 198 ms |
| Elections beyond the first 68 | 14 | 0 |
| Largest process | 234 MiB | 203 MiB |

With 18 nodes on two cores, the start took 25.4 s and 17.4 s. So `cluster start` drops the optimizing compiler above four
nodes a core. The measurements are at 6.4 and 9 nodes a core; the threshold itself is an estimate.

`-XX:CompileThresholdScaling=0.1` on top of that lowered the idle load a little; see [baseline.md](baseline.md).

## Class-data sharing

A dynamic archive (`-XX:ArchiveClassesAtExit`) cut the start of 18 nodes on two cores from 17.4 s to 13.9 s, or 0.4
core-seconds and 7 to 25 MiB a node. Creating it took a training run of 5.5 s and a dump of 4.5 s, and every rebuild
invalidates it. A first start would be slower, and the full-size start is far inside its limit, so it is not used.

## Performance counters

The JVM's periodic task thread woke 22 times a second and cost 0.0012 core a process, a quarter of a core at full size.
`-XX:-UsePerfData` removes that.

## Finding the processes again

A pid file alone can name another program after a reboot. A process counts as a node only if its command line has this
cluster's topology file and the node's name. That also treats an unreaped process as stopped, which matters in a
container without an init process. The class path travels in the environment, because `ProcessHandle` reads only the
first page of a command line.

## Compilers side by side

One full-size cluster at 300,000 orders/s gave each of eight sets of six gateways other options, so that all saw the same
noise. Cores in user mode, scaled to 48 gateways, 10 s into the tape:

| JDK, compiler | Leaders | Primaries | Standbys | CPU seconds of a standby until then |
|---|---:|---:|---:|---:|
| 17, quick | 4.9 | 2.8 | 1.4 | 9 |
| 17, quick, inlining up to 50 bytes | 4.9 | 2.7 | 1.3 | 9 |
| 17, quick, inlining up to 100 bytes | 5.1 | 2.6 | 1.1 | 15 |
| 25, quick | 5.0 | 2.8 | 1.5 | 9 |
| 17, optimizing | 3.1 | 2.1 | 0.8 | 25 |
| 17, optimizing, after a longer warm-up | 3.6 | 2.0 | 1.0 | 36 |
| 17, optimizing, with less inlining | 3.3 | 1.9 | 0.8 | 17 |
| 25, optimizing, compact headers | 3.5 | 1.8 | 0.8 | 28 |

The optimizing compiler saves a third of the user time, but a start within 90 s allows a node 14 CPU seconds. What it had not
compiled by then, it compiled at the open, with a p99 of 1.4 s. So only ledger nodes use it, and only for the portfolio loop.

## One session

Each node had its own session, and Linux (`sched_autogroup_enabled`) makes a scheduler group of each. One shell now starts
them all; [shared-disk.md](shared-disk.md) has the gain. The cost is that a busy program in another session gets as much CPU
time as the whole cluster.
