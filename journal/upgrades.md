# Opening the logs of an earlier release

## Problem

A log holds inputs, so every line of a state machine is part of the stored format. A stopped 0.1.0 cluster may have no
snapshot, and after a crash its replicas' tails differ. Nearly every fix of this release changes what those inputs mean.

## Options

| Option | Cost of the next change | Why not |
|---|---|---|
| A logged switch, and `if (version < 3)` at each changed rule | Two behaviours on the order path for ever; a missed branch makes replicas diverge | Not built: this release changes marks, closes, fences, FIX and the escrow at once |
| An offline tool that converts each directory | Low | The replicas must first agree on their tails, which takes an election among hosts |
| The old release takes a final snapshot | Lowest | 0.1.0 cannot, and a crashed cluster would need the old installation |
| A source copy of the old state machines | Low | About 20,000 lines that nobody may edit or format |
| **The old classes as a jar, in another package** | One guarded read for each new snapshot field | Chosen. 1 MB, rebuilt from the commit by `upgrade/freeze-release` |

A class loader was not needed: after the move to `io.tidemark.frozen.v010` the adapter is ordinary typed Java.

## The switch

The version byte of a log entry is the switch. A first sketch had a separate command, coordinated by shard 0, and waited for empty
channels. That is unnecessary: a node of this release never writes an old entry and refuses old peers, so the frozen classes see
exactly the entries that 0.1.0 wrote. Each group upgrades by itself, at the first entry of its first new leader. The price is that
today's classes must accept 0.1.0's messages, which may still be in a channel, and its half-finished protocols. The fixtures
hold a change, a withdrawal and an engine's backlog in that state.

The opening slices are derived from code. They are tied to the version of `exchange.bin`, which never changes.

## What went wrong

- The first jar omitted one helper class of the replication module. Only the tests on recorded data found it.
- The client of 0.1.0 fails on an unknown JSON field, so any new figure in a query result would break it. Marking each new field
  by hand would be forgotten. The node instead removes what the frozen result type does not have.
- 0.1.0 overwrites a `node.lock` that it cannot parse. So the format stays, and only the owner's line changes, which it refuses.
