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
