# B981: a snapshot behind an account's move lost a pending change

`simulate --seed 42` found a replica of shard 0 that, restored from a snapshot, did not send the sweep that the others sent. Shorter entries had changed that seed's timing.

Shard 0 applies a move at the end of an entry, after it has published the entry's changes of margin. The member stayed in a set that is no part of a snapshot, because it should be empty between entries.
The shard now publishes again, and a snapshot checks that the set is empty.
