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

## A second predecessor

Eight fixtures of two releases replay to the hashes that d74faf4 computed: SHA-256 over the events and a snapshot after every entry,
for each replica. The jar of 0.2.0 has 1.8 MB, and that of 0.1.0 has 1.0 MB. The speed of a replay was not measured.

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Conversion | Through each release's snapshot in turn, so today's classes know one older version | Guards for every version in every `readSnapshot` |
| Adapter | One proxy that forwards every method by its signature | A typed adapter a release. That of 0.1.0 forwards no default method, so its copy would have dropped `isFull` and `limitOmittedTime` |
| Content of a jar | Whole modules | A list of classes, which already lacked two that 0.2.0 needs |
| Allocation policy | Constants of the release. An entry's version names the release, so they change at the upgrade entry on every replica. `exchange.bin` names only the rule of the opening slices | Logging the constants, which adds a command and state for values that no operator sets |

What the first attempts showed:

- The opening slices of funds came from the running `AllocationPolicy`, so tuning it would have changed the derived loans of an
  existing cluster. `OpeningSliceTest` now compares every slice with that of the frozen classes.
- The client of 0.2.0 refuses an unknown result field, as that of 0.1.0 does, so nodes filter results for both. Today's client
  ignores unknown fields. All three fail on an unknown enum value, and a test forbids new ones.
- `StoredDataTest` failed twice on the fixture of 0.2.0. The working lots were 6 instead of 2 with 0.2.0's own code too, because it
  counted the engines' idle lots. The test also expected FIX reports to be resent that this fixture's client had confirmed.
- No fixture fills a channel, so a separate test compares the backlog limits with the frozen ones.
