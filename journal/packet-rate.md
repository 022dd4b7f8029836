# Packets between machines

## Problem

The first full-size run between machines had an accept p50 of 12 ms on a network with a round trip of 2 ms. The hosts were
half idle, but TCP measured round trips of 4.5 to 6.6 ms, and the two threads of a host's user-space tunnel were 64% and 76%
busy. The client sent one packet for each request, and the channels nearly one for each message.

## What a packet costs

A throw-away open-loop TCP echo, from 12 hosts into one, with 100-byte messages for 2 s. Round trip p50 / p99 in ms, as one
typical sender saw it:

| Messages/s in all | 8 vCPUs | 4 vCPUs | 2 vCPUs |
|---:|---|---|---|
| 1,200 | 2.2 / 3.9 | 2.5 / 6.2 | 2.1 / 4.4 |
| 4,800 | 1.7 / 3.9 | 1.8 / 4.3 | 1.7 / 5.0 |
| 12,000 | 1.8 / 4.8 | 1.8 / 4.1 | 2.0 / 17.1 |
| 24,000 | 2.0 / 5.0 | 2.7 / 6.7 | 2.6 / 22.9 |
| 48,000 | 2.3 / 5.9 | 2.9 / 13.6 | 2.6 / 29.3 |

Bytes count too: 4,800 messages/s into the largest host took 2.6 / 9.0 ms at 8 KB each, and 3.7 / 18.2 ms at 30 KB.

## What each change gained

The rotation of [follower-answers.md](follower-answers.md), with followers answering. Medians of six sets, in ms:

| Client writes | Channel packets | Accept p50 / p99 | Cancel p50 / p99 |
|---|---|---|---|
| At once | Every 4 ms | 5.2 / 13.3 | 20.8 / 31.8 |
| Every 0.5 ms | At once | 5.6 / 12.9 | 18.7 / 29.7 |
| Every 0.5 ms | Every 4 ms | 5.1 / 11.8 | 21.1 / 33.0 |

The client's wait pays for itself. Pacing the channels trades 10% of a cancel for 10% of an accept.

At full size, on 48 hosts with two gateway leaders on each of 24, one run each, without the first 8 of 20 s:

| Change, cumulative | Accept p50 / p99 | Cancel p50 / p99 |
|---|---|---|
| None | 12.2 / 26 | 34 / 59 |
| Client writes every 0.5 ms, channel packets every 3 ms | 9.9 / 23 | 30 / 55 |
| Followers answer | 7.8 / 17.8 | 28 / 51 |
| The floor with 48 groups on the same hosts | 6.8 / 15.7 | |

## The defaults

Fixed intervals would be wrong on a fast network, so both follow measurements.

- The client writes at most four times in the time of its fastest answer, and waits at most 0.5 ms. A burst of four writes
  never waits.
- A channel to or from an engine sends once per smoothed commit latency, and only where a hop outlasts a sync. Queueing
  lengthens the commit, which slows the channels and leaves the network to the log.
- The first version paced every channel. A seeded policy test then counted more ledger requests than its limit allows, so
  the channels between gateways and shards are exempt. The whole-cluster simulator now paces no channel; `ChannelTest` and
  `ChannelFaultTest` pace all.

## What did not help

| Attempt | Result |
|---|---|
| One process on each 2-vCPU host | p99 of 27 to 29 ms at 37,500 orders/s: a leader needs more packets than such a host takes |
| Channel packets every 8 ms instead of every commit | Accept p99 12.2 ms against 12.9 to 14.7 ms, within the noise; cancel p50 24 ms against 17 to 19 ms |
| Pipeline depth 4 at 62,500 orders/s a gateway | p50 9.3 ms against 7.6 ms |
| TCP buffers of 4 MB from the start | p50 8.0 ms against 7.6 ms |
| Depth 3, writes every 1 ms and channel packets every 20 ms | No result: see below |

## Stolen CPU time

Four runs in a row had a p99 of 44 to 56 ms whatever the settings. One gateway host was losing twice as much CPU time to its
hypervisor as it used; minutes earlier it had been among the best. With 32 hosts on the accept path, the worst one sets the
p99. All later runs first time a 0.2 ms sleep on every host for a second, leave out the slowest hosts, and do the same for the
references. Moving leadership off a slow host automatically is the missing piece.

## With one leader on each host

Two further 8 s runs on the [final layout](measurements-0.1.0-separate-machines.md), where the defaults give an accept p50 of
5.2 to 5.6 ms and a cancel p50 of 26 to 29 ms:

| Setting | Accept p50 / p99 | Cancel p50 / p99 |
|---|---|---|
| `log_standby=eager` | 5.4 / 21 | 25 / 68 |
| `channel_flush_interval_us=10000` | 4.7 / 14.5 | 27 / 51 |

The second halves an engine host's packets and puts p50 under the floor's 5.1 ms, at no cost to cancels. With 6 gateways a
long interval only slowed the cancels, so the round should probably grow with the number of channels. One run was too little
to change the default.
