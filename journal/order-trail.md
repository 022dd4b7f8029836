# The order trail

## Problem

Events had neither a time nor a user, and the archive has no orders. A reject could be found only by replaying events, for the 70 to 200 s that the log retained.

## Time and user

| Option | Result |
|---|---|
| 10 more bytes in each slot of the event ring | 2 MiB more for each gateway. `MemoryBudgetTest` and `MemoryLimitTest` failed: an upgrade would need more heap |
| **The same, but a slot omits the 8-byte header and stores its member in 2 bytes** | 89 bytes, as before |
| Users' names in the `Directory` | Shows a trader all its colleagues, and needs a reload for each new user |
| **A `UserName` frame before a session's first event of that user** | The store keeps 10,000 removed users' names, because a recorder can be behind |

An order holds two more `short`s: its sender, and the sender of its cancel. A mass cancel's sender is not kept, because engines apply large selections without it. Such a cancel has no user rather than a wrong one.

A session with all events would add a socket write to each iteration of every gateway's loop, so an exchange's drop copy is sent every 20 ms. Batching every session of the exchange's users broke `BackPressureTest`, whose monitor expects events at once.

## Files

Only the option in bold was built.

| Option | Assessment |
|---|---|
| Parquet | Best for analysis. But a file is unreadable until its footer is written, so a commit each second needs 86,400 files a day and a compaction. `parquet-java` also needs Hadoop's classes |
| One file for each gateway or member | An account can change its gateway. 220 members need 440 syncs a commit |
| **CSV in Zstandard frames, 16 files a date by account name, a Bloom filter for each frame** | An append is a commit. A search reads 16 bytes a frame |

A commit stores the lengths of the files that it will extend, so a restart only truncates. Prices always have a decimal point, so that a reader that infers types from the first rows does not choose integers.

The nodes search the directory, so the route has their authentication and limits. A listener in the recorder would need its own certificate and copy of the users. The cost is a mount on other hosts, and the search's CPU time on a node.

## Measurements

12 gateways, 90,000 accounts, 30,000 orders/s for 60 s, 5.66 million events, without TLS. The machine was overloaded by other work, so these are CPU times and a guide. It has not run at 300,000 orders/s.

| | |
|---|---|
| Following 100,000 events/s | 2.7 µs of CPU time an event, fixed costs included |
| From position 0, regenerated from the logs | All events within 6 s of its start. 1.8 µs an event in a profiled run: formatting 28%, receiving 16%, compression 12%, compilation 18% |
| The nodes' CPU time for that regeneration | 3.2 µs an event, their idle work included |
| Disk | 21 bytes an event, of which 1.3 are the index |
| A search of a part with 119 million rows, in the page cache | Median 66 ms, worst of 40 1.3 s. The part was one minute's, repeated 300 times |

The recorder was killed once during the load. DuckDB 1.5.6 and pandas 3.0.6 read 5,658,384 rows. Each matched the clients' history in account, sequence, order, type, contract, side, price, amount and reason.
The quantity differs only in `cancel_rejected`, where the trail has 0 and the history nothing.
