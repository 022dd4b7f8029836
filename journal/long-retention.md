# Resuming as far back as the disk allows

## Problem

`log_retention_kib` cost 1/32 of its size in heap for each replica, so a node lowered it. It also set the distance between snapshots, and with it the replay of a restart or a resume.
A resume verified the log from its snapshot to the end, once for each snapshot that it tried. A gap first verified the whole log.

## Options

| Option | Assessment |
|---|---|
| Every replica writes its events to files | Would delete the gateway's copy, its cache, its heap check and the gap on a full heap. But the recorder's 21 bytes an event, times three replicas, are 63 MB/s at a million events/s, on the disk whose stalls set the tail latency, and all the time. A rebuilt replica would have to copy those files too. Not built, so not measured |
| Regenerate in a child process | Takes the copy off the heap, but adds a JVM's start to the resume of every slow client. Not built |
| **Keep regenerating, and make no cost depend on the retention** | Nothing on the order path. The copy's heap limits remain in the known issues |

## Design

- Replication uses only the *active log*, of the default retention's size or eight snapshots. Older segments lose their index, as they already did at a restart. The node's lowering of the setting is deleted.
- A resume searches the snapshots from the newest, in doubling steps, and remembers their positions. It verifies four segments at a time.
- The repair before a gap verifies only the files before the gap's end.

A wrong guess: after damage ahead of the replayer, the gap could end at the snapshot after the replayer's own. A replayer can have passed that one, so the repair would miss the damage. It now first returns the events that it has.

A segment still costs one small object, and each scan opens every file once. At 16 MiB a segment, that matters from about 100 GiB a replica; it was not measured.

## Measurements

One gateway, 80,000 orders/s for 100 s, `-Xmx1g`, a retention of 100 GiB. One run each, on a machine that other work overloaded.

| | Before (7677f80e) | After |
|---|---|---|
| Retention | Lowered to 2.3 GiB | 100 GiB |
| Snapshots; directory | 2; 631 MB | 26; 760 MB |
| First event from position 0, 8, 3 and 14 million | 1.2, 9.9, 2.3 and 1.7 s | 1.0, 1.0, 0.4 and 1.0 s |
| Restart of the cluster | 20 s | 22 s |

The earlier run rejected 5% of the orders as `overloaded`, so its log is shorter.
