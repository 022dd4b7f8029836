# 204 logs on one disk and 32 cores

## Problem

At 300,000 orders/s the baseline had a p99 of 560 to 930 ms, and over 200 ms even after ten seconds. The floor has 17.

All figures are from a 32-vCPU AMD EPYC virtual machine, ext4 without a journal. Most experiments changed one setting every
3 s within one unaudited run, and give the p99 of each second. Differences under about 20% are noise.

## The disk alone

A throw-away C program, one file for each thread. Time of a write and its sync, p50 / p99 in ms:

| File | 2 threads flat out | 128 threads, 12 KiB every 6 ms |
|---|---|---|
| Zero-filled, page cache | 0.19 / 0.37 | 0.85 / 1.5 |
| Zero-filled, `O_DIRECT` | 0.18 / 0.35 | 0.95 / 1.6 |
| Zero-filled, `O_DIRECT` and `O_DSYNC` | 0.19 / 0.36 | 0.88 / 1.7 |
| Appended | 0.48 / 0.71 | 4.4 / 11.5 |

Direct I/O gains nothing and was not built. The table suggested zero-filled segments and an entry every 5 ms, for a p99 of
7 ms. **Both guesses were wrong**: it leaves out the writing of the zeros, and the CPU time of an entry.

## Steps at full size

| Change | p99 before | After | Kept |
|---|---|---|---|
| An entry every 5 ms in every group | Over 200 | 70 to 110, at 684 MB/s | No |
| 7 ms, syncing the zeros every 128 KiB, huge pages (together) | 70 to 110 | 49 to 123 | Huge pages |
| 10 ms at gateways and 14 elsewhere, zeros written in step with the log, a working warm-up (together) | 49 to 123 | 40 to 58 | Yes |
| **No zeros**: 255 MB/s instead of 520 | 40 to 52 | 25 to 31 | Above 48 nodes a host |
| Followers sync on the event loop, saving two wake-ups | 25 to 31 | 28 to 33 | No |
| Each node pinned to one of 28 cores, against floating on the same 28 | 37 to 42 | 21 to 25 | No |
| Pinned to four cores | 37 to 42 | 30 to 32 | No |
| The load generator sleeps 300 µs instead of 1 (against the opening seconds, so inconclusive) | 50 to 58 | 40 to 52 | No |
| Appended segments of 1 MiB, and intervals of 11.5 and 17 ms instead of 9.3 and 14 (together) | 36 to 49 | 31 | Yes |

- Pinning is the largest gain left. It is not the default, because a hot gateway or engine would share its core with six
  other nodes for good, and one pinned second had a p99 of 165 ms.
- With appended 4 MiB segments the median climbed from 12 to 21 ms and fell back when the gateways began a new segment, in all
  three runs. The likely cause is an extent block that each sync writes once a file has over four extents. That was not traced.
- Appending was measured only without a file system journal. With one, try `log_segments = "zero_filled"`.
- The intervals follow the number of nodes on the host. Following the measured sync time was the plan, and was not built, because
  the cores ran out before the disk did. On faster hardware the defaults are longer than necessary.
- Not measured alone: a paced leader sleeps instead of waking for each packet, a client writes to a slow group once a
  millisecond, and periodic corrections are half as frequent.

Timers inside a gateway leader showed what remains. With 24 of 32 cores busy, the thread that syncs waited 0.08 ms for a core
at the median, but 2.5 to 5 ms at p99, and the event loop 5 to 11 ms for the completion. An order passes about eight wake-ups.

## A small cluster on 16 cores

With three gateways, a commit took 1.1 ms and applying it 0.4, one after the other. Appending the next entry before applying
overlaps them: p50 / p99 went from 3.7 / 10.8 to 2.1 / 7.8 ms, one run each, with other commits between the two. Syncing on the
follower's event loop seemed to gain 2 ms in one run, and nothing in four alternations on a busy machine. Pinning gained nothing.
Half of the peer's p99 would be 2.3 ms, which is about what the one-group floor takes without any risk logic.

## Second round: the scheduler and block allocation

The first round blamed CPU time. Per-thread counters (`/proc/PID/task/TID/schedstat`) showed something else: threads spent
17 core-seconds each second waiting for a core, while 10 cores were idle. Each figure below is one or a few 4 s parts of one
tape on a running cluster. The host's other tenants mattered as much as any change: within one hour the 68-group floor had a
p99 of 20 and of 36 ms.

| Change | Effect | Kept |
|---|---|---|
| Leaders and followers sync on the event loop | 187,000 to 148,000 context switches/s, and 2.5 fewer cores. No gain in p99 by itself | Yes |
| All nodes in one session, so in one scheduler group. Measured together with a first preallocation | Waiting for a core: 20 to 4.3 core-seconds/s. The generator's lateness at p99: 7 to 1.2 ms | Yes |
| One session without preallocation | Lateness stayed under 2.6 ms, but p99 was 29 to 48 | |
| **Preallocated segments** | A sync's p50 / p99: 2.6 / 14 to 1.2 / 6.3 ms. Accept p99: 39 to 19 | Yes |
| The standby gets entries every 200 ms instead of 50 | About 750 fewer syncs/s | Yes |
| Followers apply every 50 ms | 0.5 to 1 core less | In paced groups |
| Intervals of 9.5 and 14 ms instead of 11.5 and 17, after preallocation | p99 19 to 16. Before it, 14 and 19 ms were the better ones | 10 and 13.4 |
| Ledger entries every 7 ms instead of 17 | 0.6 more cores, for quicker refills and deposits | Yes |
| Channel packets every second entry | 10 to 20% fewer packets, no gain in p99, and cancels 10 ms slower | No |
| Pinning to 1, 2 or 4 cores | Nothing, once the nodes shared a session | No |
| `SCHED_IDLE`, `SCHED_BATCH` or nice 8 for engines and shards; a yield after each applied entry | Within the noise | No |
| The generator sleeps 200 µs between polls | Its lateness did not change | No |

The disk alone, with 128 threads that each sync 18 KB every 11 ms, in three alternating rounds:

| File | p50, ms | p99, ms | Write requests a sync |
|---|---|---|---|
| Appended | 3.1, 3.7, 8.1 | 26, 11, 22 | 3.5 |
| Sparse, at its final size | 2.4, 2.6, 4.7 | 8.3, 9.7, 16 | 2.7 |
| `fallocate`, which Java 17 lacks | 3.0, 1.9, 2.6 | 14, 7.3, 6.8 | 2.7 |
| Overwritten | 0.9, 1.2, 0.9 | 4.5, 3.5, 3.0 | 2.6 |

So "no zeros" had won the first round only because the zeros were written under load. They are now written during the warm-up,
when the disk is idle: 12 GiB added about 5 s to the start, against 20 s for 9.7 GB after it. **They last about a minute at the
peak rate.** From then until a log recycles its segments it uses sparse files, and is slower.

Wrong guesses:

- *An overwrite takes only two requests, the data and the flush.* Without a journal, ext4 seems to write the inode for its new modification time anyway.
- *The optimizing compiler would halve the CPU time.* See [the compilers](node-processes.md#compilers-side-by-side).
- *Pinning is the largest gain left.* It had probably only worked around the scheduler groups.

An interval that follows the measured commit time would suit both a quiet and a noisy host. It was not built: after a quiet
night it would be at its shortest just at the open.

### 16 cores again

Three gateways, one engine and one shard, in seconds after the open. The one-group floor had p50 / p99 of 0.8 / 1.9 ms.

| Change, cumulative | p50 | p99 |
|---|---|---|
| Preallocated logs | 2.1 to 2.6 | 9.2 to 9.8 |
| Followers sync on the event loop | 1.8 to 1.9 | 6.0 to 12 |
| (The leader too; not kept) | 2.6 to 3.0 | 9.3 to 12 |
| No snapshot during the run, and faster state machines | 1.8 to 2.1 | 4.4 to 5.3 |
| (Each node pinned to a core; not kept) | 1.5 to 1.6 | 4.2 to 6.2 |

The traces showed syncs of 4 to 10 ms while a snapshot was written, so its steps went from 1 MiB to 128 KiB; that was not
measured alone. Young collections paused nodes for 15 to 100 ms while pools grew. A young generation of 6 MB still gave pauses
of 10 ms, and many more of them.

### Both rounds side by side

Commit cc74ff1 and the result of the second round, alternately on a machine that ran nothing else. Accept p99 in ms:

| Setting | Before | After |
|---|---|---|
| 204 processes at 50,000, 100,000 and 200,000/s | 16.4, 25.6, 26.7 | 13.8, 16.2, 15.1 |
| 16 cores at 300,000/s, three runs | 18.1, 8.5, 9.4 | 5.4, 4.5, 4.5 |

[Speculation](speculation.md) continues the work on 16 cores.
