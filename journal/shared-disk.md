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
