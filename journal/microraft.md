# MicroRaft behind `ReplicatedLog`

## Problem

Consensus is not this product's idea, so the log started on a library. A comparison with a purpose-built log means something
only if the library is given its best chance. This entry records what MicroRaft 0.9 needed and what it still could not do.
The adapter and its `--log` option have since been removed; [log-choice.md](log-choice.md) names the commits.

## What the adapter does

| Obstacle, from MicroRaft's source | Remedy |
|---|---|
| Heartbeat settings are whole seconds. | Its injected clock and timers run ten times too fast. |
| `RaftStore.flush` must block, which would stall the event loop for each sync. | The flush starts in the background. MicroRaft's tasks, and the messages that it sends meanwhile, are held until it ends. |
| An exception from the state machine is logged and the entry counts as applied. | The adapter keeps the exception and stops the node. |
| A batch is limited by count, so it can exceed any message size. | The encoder sends a prefix of the entries. |
| It has no store and no wire format. | It uses the same segment store as the other log, so a comparison is about consensus alone. |
| One request is in flight per follower. | One entry of many commands is in flight. |

Rejected: calling `takeSnapshot()` by bytes written. From the source, two snapshots closer together than the retained tail
move the head of its ring buffer backward over cleared entries. Snapshots therefore follow the entry count.

One run in 600 of `ChannelFaultTest` failed in the adapter. MicroRaft sometimes sends to a null leader and relies on catching
the exception, which a held message threw outside its `try`.

## What remains

- **A replica with an old or damaged disk votes.** `./tidemark simulate --log microraft --count 100` passes, because it
  leaves out the four faults that destroy synced data. With them, 26 of the 100 seeds failed: in 18 a committed entry was
  replaced, in 2 replicas diverged, and in 6 a replica or a group never recovered. A leader never lowers its record of what
  a follower holds, so it does not refill an emptied one.
- **Failover takes over a second.** All three replicas serialize their snapshot on the event loop at the same index, so the
  timeout is three times the configured one, and a closed connection is not taken as a hint. In simulated time, from the
  fault to a serving leader, median of 20 seeds: 1,245 ms after a kill or a pause. The purpose-built log takes 1.3 ms and 351 ms.
- The entries since the last snapshot, and that snapshot, stay on the heap, and every entry is allocated.
- A new leader finds a lagging follower's position one entry per round trip.
