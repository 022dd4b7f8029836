# Removed benchmarks

A benchmark that answered one design question still has to follow every change of the interfaces that it drives. These were
removed once their question was settled. Commit 5d9d4fa has all of them, under `benchmarks/src/main/java/io/tidemark/benchmarks/`.

| Path | Command | Question | Results | What measures it now |
|---|---|---|---|---|
| `MarginCommand.java` | `margin` | Can one thread revalue 90,000 accounts within a correction cycle? | [Components](measurements-0.1.0-components.md#reference-data-and-margin) | `scenario price-move` |
| `correction/` | `correction` | How long should the slice of a correction pass be? | [Corrections](corrections.md) | `scenario price-move`, on real processes |
| `channels/` | `channels` | What do flush and entry intervals cost in latency, and save in packets? | [Channels](channels.md) | `load --set`, on real processes |
| `floor/SharedFloorLog.java`, `floor/DurableLog.java`, added by 9abbb71 | Options of `floor` | Should a host's replicas share a log in one process, or through a daemon? | One process: commit eb651d0 implements it | `load`: nodes now have a shared log |

Commit 740bf6b is the last to have these:

| Path | Command | Question | Results | What checks it now |
|---|---|---|---|---|
| `bulk/` | `bulk` | How long does an operation on many orders delay other members? | [Large operations](large-operations.md) | `bulk` again: the tests of the step size time nothing |
| `KillSwitchCommand.java` | `kill-switch` | How long until a blocked member's last order is cancelled? | [Components](measurements-0.1.0-components.md) | No timing; the tests check the effect |
| `check/CheckCommand.java`, `CheckProfiler.java`, `GatewayBenchmark.java`, `GatewayRecording.java`, and JMH | `check` | What does one pre-trade check cost? | [Gateway speed](gateway-speed.md) | `state-machines` |
| `check/ColdEntriesCommand.java` | `cold-entries` | Why is a real gateway slower than the benchmark? Its caches are cold | [Gateway speed](gateway-speed.md) | `state-machines`, and `load` |

That commit is also the last with `ReplicaConfig.minEntryIntervalNs` ([channels](channels.md)), and with the client's subscription to
followers ([follower answers](follower-answers.md)). No node used either.

`policies` stays, because it is the quick way to evaluate a change of the allocation rules. `state-machines` stays, because it measures
the CPU time of each role without a cluster.

Commit 8d8cc3d has `Replica.paceChannel` and its test, which limited a channel to one packet per commit latency
([packet rate](packet-rate.md)). No node has called it since all nodes got one commit path.

Commit 5c8aa70 restored `bulk`.
