# B505: one added account exhausted the heap

**Problem.** The replicas of a node shared the opening reference data until the first change. An added account then gave each of 68 replicas its own
account table, with doubled arrays: 4.4 GiB at 900,000 accounts. Any other change, or a snapshot, gave each its own products, contracts and members.
Nothing bounded additions either, and during an upgrade each replica loaded the exchange file for its frozen state machine by itself.

| Option | Result |
|---|---|
| Count the copies in `MemoryBudget` | The same cluster would need 4.4 GiB more, for nothing |
| Only an extension: the opening table stays shared, and each replica has its additions | A large import is still held 68 times, and so is everything besides accounts |
| Only interning of equal versions | Each replica first builds its full copy, so one account costs 68 copies in time, and a copy for each thread in memory |
| **Both** | Chosen |

Versions are equal if their snapshot bytes are, so a new field needs no further code. The accounts are compared as arrays instead: most changes keep that
instance, so a halt does not hash a million added names. The opening data is a version too. So two instances are the same exactly if they are equal, whether
a replica has replayed the log or read a snapshot.

**The bound.** A check in the leader alone would pass two concurrent commands, and could refuse the retry of one that had applied. A capacity in the
shard's state would need a snapshot field and a command. So the leader logs its limit in the `LoggedCommand`, and the shard rejects behind its check of the key.
Additions get the third of the spare heap that live orders cannot occupy. The bytes for each row are estimates.

The frozen 0.4.0 still copies the table while it replays its own log, so a cluster that has added accounts needs its former heap for the upgrade.
