# `mvn verify` on two cores

It took 10 min 15 s, and must take less than 10. No single test is to blame: the time goes to Error Prone, which used one core,
and to starting node JVMs, about 1.8 core-seconds each and 3.4 with TLS.

The variants of each table ran at the same time, once, on a 32-core virtual machine at load averages of 20 to 300. Compare
figures within a table only.

| `mvn test-compile` with the static checks | Wall, s | CPU, s |
|---|---|---|
| As it was | 196 | 228 |
| A larger code cache, metaspace and young generation | 204 | 243 |
| The same with the optimizing compiler | 205 | 386 |
| The same sizes, and two modules at a time | 147 | 238 |

| `mvn verify` without the system tests | CPU, s |
|---|---|
| As it was | 603 |
| Two modules at a time | 643 |
| And test JVMs with `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC` | 543 |

| Eleven system test classes and the first six cases of `FaultTest`, pinned to two cores | Wall, s |
|---|---|
| As they were | 454 |
| The test JVM without the optimizing compiler, and a node builds only its own subcommand (not measured apart) | 393 |
| And nodes without `-XX:CompileThresholdScaling=0.1`, which compiles start-up code that never runs again | 377 |

Parallel modules and all the changes of the last two tables are in use. For a node's start, a shorter class path, no bytecode
verification and a class-data archive gained nothing above the noise. No test was shortened or merged.

## On 32 cores

At load averages near 60 a build took 682 s. The system tests took 281 s in four JVMs, and waited for `FaultSimulationTest`, which took
136 s on two threads. They now use eight JVMs and start with the fault tests, and the seeds use up to eight threads. Nothing changes on two cores.

## The simulator's durability check

A build on many cores is a chain: each module waits for the tests of those below it, and the system tests wait for `FaultTest`. The
longest link before them is `FaultSimulationTest`. A profile of all unit tests was flat, except that 37% of the simulator's samples
searched the simulated disks for each committed entry.

| Seeds 1 to 20 on one thread, with identical outcomes. Each pair ran side by side, once, at a load average near 40 | CPU, s |
|---|---|
| As it was | 180, 194 |
| With the optimizing compiler | 211 against 180 |
| Horspool's search | 153 against 180 |
| Search the three most recently synced files first (**in use**) | 149 against 194 |
| Both | 159 against 194 |

The 60 seeds take 493 s of CPU time and at most 15 s each, so they now use up to 12 threads instead of 8. The machine was too busy
to time that. Not tried: a Maven extension that starts a module before the tests of its dependencies end. It would shorten the chain most,
but would run the simulations beside the tests on real processes, also on two cores.
