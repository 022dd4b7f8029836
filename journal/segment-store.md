# The segment store

## Problem

A commit waits for `fdatasync`, and 204 processes share one disk of 80 GB. An earlier measurement of that disk gave a median
sync of 0.40 to 0.47 ms when appending and 0.16 to 0.17 ms when overwriting zeros, so segments must be written ahead. They
must also survive torn writes, truncation and recycling without returning a wrong entry.

## Decisions

These were settled by reasoning; the alternatives were not built.

| Question | Alternative | Choice |
|---|---|---|
| Replacing a suffix | Overwrite in place and delete later files. The deletion must be durable before the next acknowledgement, and the overwrite races with the sync in progress. | Start a new segment that supersedes the earlier ones. A restart and a snapshot installation do the same, so there is one case. |
| File names | By first index, which puts a rename and a directory sync on the commit path at each new segment. | By sequence number, known in advance. The first record gives the index. |
| Stale records in a recycled file | Zero it again, which doubles the bytes written; or salt the checksum per file, so that each replica recomputes it. | Each record names its predecessor's index and term. The leader's checksum is valid on the wire and on every disk. |
| Size | Two segments of 4 MiB from the start: 1.6 GiB of zeros when 204 processes start. | Double from 256 KiB: 153 MiB. |
| The spare is late | Wait for it. | Let the full segment grow, with slower syncs. |
| What an offline reader may treat as committed | A commit file, which costs a second write; or comparing three directories, which is wrong for entries of earlier terms. | Each record carries the commit index, and an idle leader appends one empty record. |

Entries that have left the 4 MiB buffer are read on the event loop, 128 KiB at a time. That is a page cache read unless
memory is short; a cold read would delay the leader while a follower catches up.

## Measurements

A throw-away program ran three `RaftLog`s in one spinning thread on real files, with direct calls as the network, on a shared
32-core virtual machine under other load. Two runs of 2 s each:

| Entry | Committed | Allocated per entry, all three replicas |
|---|---|---|
| 1,000 bytes | 2,294 and 1,982 entries/s | 49 and 42 bytes |
| 200,000 bytes | 389 and 491 MB/s | 2,008 and 1,404 bytes |

No object is created per entry. What remains belongs to segments and snapshots, such as the growth of a segment's offset
array. After 1.7 GB of entries the three directories held 254 to 256 MiB, for a budget of 256 MiB.

## A restart after a failed sync

Start-up used to sync every recovered segment, for the records that a killed process leaves in the page cache. That misses a
failed sync: Linux marks those pages clean, ext4 and XFS keep their new content readable, and the next sync succeeds without
writing them (Rebello et al., "Can Applications Recover from fsync Failures?", 2020). The restarted replica then acknowledged
entries that its disk lacked. The simulated disk hid this, because its failed sync also dropped the cached data. It now does
either, and `SegmentStoreTest` lost 4 of 10 synced entries at the next power loss.

Start-up now writes the records of the last segment again, 4 MiB with the default budget. Reading with `O_DIRECT` would also
work, but not every file system supports it. Neither the defect nor the fix was run on a failing device.
