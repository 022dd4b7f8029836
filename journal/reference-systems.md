# Tuning the floor and the peer

## Problem

The latency targets are ratios to two references, so a badly tuned reference would flatter Tidemark.

Conditions: one 32-vCPU AMD EPYC virtual machine with one disk, JDK 17, loopback, and the commands of
docs/performance.md: 300,000 new orders/s for 10 s, with `--warm-up 2` for the floor and 3 for the peer. **Builds and
other clusters shared the machine**, at a load average of 20 or more. Treat a p99 difference under 2x as noise, and measure
again beside any result. Every run answered all 3,000,000 orders. Each cell is one run: p50 / p99 / p99.9 in ms.

## Floor

| Groups | Change from the defaults | Run 1 | Run 2 |
|---|---|---|---|
| 1 | none; the very first run | 1.70 / 8.5 / 12 | |
| 1 | none | 0.93 / 3.4 / 5.9 | 0.66 / 2.3 / 5.4 |
| 1 | `--pipeline-depth 4` | 1.31 / 4.6 / 6.7 | 1.17 / 7.4 / 26 |
| 1 | the optimizing compiler in the nodes | 0.93 / 3.6 / 6.7 | 1.02 / 5.4 / 11 |
| 68 | none | 16 / 43 / 57 | 20 / 38 / 48 |
| 68 | `--pipeline-depth 4` | 22 / 46 / 57 | 22 / 42 / 51 |
| 68 | none; just before the next three | 14 / 57 / 83 | |
| 68 | `--batch-interval-us 10000` | 11 / 33 / 55 | |
| 68 | `--batch-interval-us 14000` | **13 / 23 / 25** | |
| 68 | `--batch-interval-us 18000` | 13 / 31 / 67 | |

- **Pacing is the one large gain.** Unpaced, 204 processes keep the disk's queue full. At 14 ms they ask for 14,600 syncs/s,
  and p99 about halves. An unpaced 68-group floor is too easy a target.
- Pipelining gains nothing on loopback, where the leader's own sync outlasts the round trip. It matters between hosts; see below.
- The optimizing compiler gains nothing, as the time is in system calls. Nodes run with `-XX:TieredStopAtLevel=1`.
- The floor is not a strict lower bound. It waits for the leader's own disk, syncs every batch on all three replicas, and
  answers through the leader. A system that avoids any of these can get under it.

## Peer

The starting point came from earlier experiments: sync level 1, shared driver and archive threads, back-off idling up to
1 ms, an 8 KiB MTU, 4 MiB socket buffers and a 1 MiB window. Non-sparse term buffers, pre-touched in the members, and no
bounds checks there were added from the start, and not measured separately.

| Longest park | Other change | Run 1 | Run 2 |
|---|---|---|---|
| 1 ms | none; the very first run | 5.21 / 18 / 36 | |
| 1 ms | none | 1.73 / 7.5 / 25 | 1.73 / 7.1 / 23 |
| 1 ms | `--send-interval-us 200` | 1.50 / 7.4 / 22 | 1.62 / 6.9 / 25 |
| **50 µs, the default** | none | 1.54 / 7.4 / 36 | 1.37 / 5.9 / 29 |
| 50 µs | `--driver-threading DEDICATED` | 2.17 / 7.7 / 12 | 1.76 / 5.6 / 30 |

The shorter park lowers p50 by about 0.3 ms, and nothing moved p99 beyond the noise. The earlier experiments reached a p99
of about 4 ms, so the peer has not been shown at its best here.

**Open:** nearly every run has a stall of 20 to 35 ms. Suspects are the archive's 128 MB segment rollover and page faults in
the client's new term buffers. One run each gave a p99 of 48 ms unchanged, 217 ms with
`-Daeron.archive.segment.file.length=1g`, 79 ms with `-Daeron.pre.touch.mapped.memory=true` in the client, and 13 ms with
both. The load average was 37 to 60 and the generator's own p99 lateness reached 10 ms, so they show nothing. On
a quiet machine both together [gained nothing](speculation.md#wrong-guesses).

## Aeron's class path

`aeron-all` embeds an Agrona that would shadow ours, so the module uses `aeron-cluster`. `jdeps` found no class missing from
Agrona 2.4.1, and the guess was that it would run there. The archive failed at start (`versionCheck must not be null`).
The members therefore put Agrona 2.0.1 first on their class path. The client has no archive, and runs on 2.4.1 in the
generator's process. This needs neither relocation nor another module.

## Between machines

Virtual machines with 6 or 8 vCPUs and a round trip of 2 ms. Each cell is one run: p50 / p99 in ms.

| Floor, one group at 6,250/s | Sends at once | Every 250 µs | Every 500 µs |
|---|---|---|---|
| Pipeline depth 1 | 5.0 / 9.9 | | |
| 4 | 4.8 / 34 | 4.0 / 7.3 | |
| 16 | 4.7 / 9.8 | 3.8 / 7.9 | **3.6 / 6.1** |

Sending every 1,000 µs was no different from 500 µs. Six later runs that started together with nine peers had stalls of up to
260 ms, mostly in their first 4 s, and a p99 of 16 to 201 ms. The comparison leaves them out, which favours the floor.

| Peer at 300,000/s: MTU, term length, send interval | Other change | Runs |
|---|---|---|
| 8 KiB, Aeron's defaults, none | | 8.0 / 114 |
| 8 KiB, 16 MiB, 500 µs | Pre-touched buffers in the client, from here on | 5.7 / 74 |
| 32 KiB, 16 MiB, 500 µs | | 9.7 / 125 |
| 58 KiB, 16 MiB, 1 ms | | 7.0 / 23 |
| 8 KiB, 2 MiB, 200 µs | | 8.1 / 19 |
| 32 KiB, 2 MiB, 500 µs | | 7.0 / 17, 6.7 / 25 |
| 32 KiB, 2 MiB, 500 µs | Dedicated driver threads | 5.8 / 18 |
| 32 KiB, 1 MiB, 500 µs | Parks of 1 ms | 12 / 189 |
| 16 KiB, 2 MiB, 500 µs | | 4.8 / 12.6 |
| The same, for 20 s instead of 8 | | 7.7 / 95, 7.6 / 26, 13 / 175, 9.6 / 51 |
| | Archive segments of 1 GiB | 6.6 / 35, 8.1 / 58, 7.2 / 68 |
| | **And status messages every 5 ms, with earlier NAK retries** | 6.4 / 21, 5.6 / 18, 11 / 219 |

An MTU above 8 KiB at first kept the cluster from starting, so it now applies to the data channels only. The stalls of 50 to
200 ms were not explained. Without them the peer's p99 of a typical second is 11 to 16 ms, about the same as Tidemark's.

## On a quiet machine

The 68-group floor had a p99 of 18.1 ms at an interval of 10 ms, 16.6 to 18.0 at 12 ms and 20.4 at 14 ms, after a warm-up of
1 or 2 s. Late in a longer tape it reached 14.3 at 12 ms. On 16 cores the peer had 3.0, 4.6 and 5.5 ms, with a p99.9 of 14 to
17 ms. Segments of 1 GB with pre-touched client buffers gave 4.0 and 20.5, so neither suspect causes its stall.
