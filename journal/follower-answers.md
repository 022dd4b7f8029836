# Followers answer the client

## Problem

Between machines a hop takes about 1 ms and a sync 0.15 ms. An accept took four hops: client, leader, follower, leader,
client. The floor takes the same four, so no tuning could get under it.

## Design

A follower that has synced an entry lacks one fact to call it committed: that the leader has synced it too.

| Question | Chosen | Rejected |
|---|---|---|
| How does it learn that? | The leader sends the entry at once, and `LeaderSynced` after its own sync. | The leader syncs first and sends one packet. Measured below. |
| When? | While the term's fastest commit shows a hop slower than its fastest sync. | Smoothed means, which change with the load, so a busy single machine could switch it on. |
| How does the client drop duplicates? | By counting. Every replica sends a member the same events in the same order. | A position in each event changes the format for every client. Account sequences need a table look-up for each copy. |
| What if a follower's stream fails? | Nothing, as the leader still sends every event. | A silent leader would save bytes, but needs a timeout and a second failover. |

The commit rule is the leader's own, evaluated elsewhere. The simulator checks two synced disks whenever any replica first
applies an entry. It caught the planted bug `commit-without-leader` in each of the seeds 1 to 3.

## Measurements

Six sets of eight 8-vCPU virtual machines ran every variant in rotation: 3 gateways on 3 hosts, 16 engines and a shard on 4,
and one client with 18,750 new orders/s for 8 s. Pipeline depth 4, client writes every 0.5 ms, channel packets every 4 ms,
no optimizing compiler and no warm-up. Every request was answered; the runs were not audited. Accept latency in ms:

| Variant | Median p50 | Median p99 | p99 of the six sets |
|---|---:|---:|---|
| The leader answers | 6.0 | 15.8 | 10.7, 31.0, 13.5, 19.8, 11.7, 18.1 |
| **Followers answer** | 5.1 | 11.8 | 10.5, 9.8, 11.8, 16.4, 11.9, 20.3 |
| ... and the leader syncs first | 5.4 | 13.0 | 14.3, 11.8, 11.7, 16.7, 11.4, 17.5 |
| ... and an eager standby | 5.3 | 11.6 | 12.1, 11.1, 13.8, 10.3, 11.0, 18.8 |
| ... and both | 5.2 | 12.7 | 12.3, 10.7, 15.0, 8.8, 13.1, 21.1 |
| **... and pipeline depth 8** | 4.8 | 11.0 | 10.9, 30.1, 10.4, 11.0, 10.3, 12.1 |
| The floor, 3 groups, depth 16 | 4.6 | 11.3 | 10.4, 13.2, 10.4, 8.4, 12.2, 19.7 |

- The saved hop lowered p50 in all six sets, by 16% at the median, and p99 in five.
- The guess was that an eager standby would cut the tail, since the faster of two followers answers. Its packets cost as
  much as it gains. At full size, with two leaders a host, it was worse: p99 24 ms against 18 ms after the first 8 s.
- Syncing first saves a packet and puts two syncs in series, for no gain. Commit e464b0f has it, and a6bb682 removed it.
- The lazy standby at first sent a third copy of every event, always too late. A follower now sends only while it is ahead
  of the commit index that it last received. That was not measured by itself.

## Not built

Followers could also send the channels' packets, which would shorten a cancel from nine hops to seven. They would need the
leader's retransmission state, and the role changes whenever the standby overtakes the primary.
