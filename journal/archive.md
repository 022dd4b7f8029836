# Keeping fills for 30 days

## Problem

The logs were the only record of fills. At peak load the default budget holds about 6 minutes of a gateway's log and 3 of an
engine's. A member could not list yesterday's fills or explain a statement, and `audit` printed `Audit passed` with the lifetime
event count after checking the last minutes.

## Who keeps them

| Option | Result |
|---|---|
| A larger log budget | A gateway logs about 100 bytes an order: terabytes for 30 days at 300,000 orders/s, and a listing is a replay |
| Gateways | They know the client's order id, but a member's day is spread over 48 groups, and the work lands on the accept path |
| Engines | They see no transfers, and a member's day is spread over 16 groups |
| Ledger shards (chosen) | One group has a member's fills, transfers and statements, in the order that decides their trading day |

The price is that an archived fill has a trade id but no order id. `FillReport` gained the engine's time, 8 bytes, because a
shard's own time is late by the length of any outage.

## When the log may forget

The first plan was a hook in the log: no snapshot until the replica's own archive is synced. It was dropped on paper. One follower
writes a snapshot and the others copy it, so after a restart they can skip entries that only that follower has archived, and one
lost disk loses fills. The hook would have needed the peers' progress too, and would have tied the archive to the log store.

Instead, unarchived records are part of the replicated state, and a logged checkpoint removes a sealed segment once two replicas
have synced its file. The log needs no hook, and every replica knows from its state which files it must have, so repair is a copy
by name. The cost is up to 4 MiB of open segment in each snapshot, and one 20-byte command a segment.

A replica that lacks files votes at once, because copying 100 GB must not keep a shard at two replicas. The simulator's rule of one
damaged disk at a time therefore waits for `Replica.isRebuilding`, which covers the archive, before it damages the next.

With a planted leader that logs the checkpoint as soon as a segment is sealed, 18 of 100 seeds fail.

## Layout

One file a member and day would need 55 syncs for each checkpoint, and appends that power loss can tear. Immutable files with an
index by member need one file sync and one directory sync for 75,000 fills. A small member's listing opens every file of the day,
about 4,700 after 6.5 hours at peak, but reads only their indexes.

Records are 56 bytes in memory. As columns under zlib's fastest level, 74,899 fills of the default workload took 898,628 bytes,
12.0 each. A settlement of 898,515 positions in 90,000 accounts added about 8 MB. No other encoding was measured.

## Profit by account

Deriving it from a day's fills at query time would scan hundreds of millions of records for a market maker. The shard instead keeps
one number an account, the value at the last settlement plus what was paid since, and archives the difference at the settlement.
It cannot be recovered for a day that began under 0.1.0, so that day has none.

## Under load

One shard took 1,533,212 fills in 15 s, about 100,000/s, on 12 processes of a shared machine at a load average near 70. Its leader
was killed and its directory deleted during the run. All three replicas ended with the same 21 files, the audit reconciled 55
statements, and the archive had as many fills as the client's history. `desk fills` listed one member's 766,606 fills in 25 s, equal to that history. The machine was too busy to measure the effect on latency.
