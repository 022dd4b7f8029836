# Channels between groups

## Problem

Orders, fills and credit cross between groups and must arrive exactly once and in order, whichever leaders fail. At peak,
48 gateways and 16 engines exchange 700,000 messages/s. Packets are scarce between machines and syncs on one machine, so
the bookkeeping should cost neither.

## Design choices (reasoned, not measured)

| Question | Chosen | Rejected |
|---|---|---|
| How is a message numbered? | By byte position. The backlog is one array, a retransmission one copy, and a duplicate check one comparison per packet. | A sequence number per message needs an index from number to offset, and 8 more bytes. |
| Where are duplicates dropped? | At the receiving leader, before the log. Applying an entry only asserts the position. | Dropping them when applied writes every retransmission to three disks. |
| Who decides that a peer is unresponsive? | The leader, which logs the verdict. | Deriving it from logged acknowledgements, the first plan, forces an entry and its syncs after every message of a quiet group. |
| How is time stamped? | Relative to the leader's first entry. | An absolute log time is unknown until the new leader has applied the old entries, which adds a commit to a failover. |
| How does a group send to itself? | Through the log, like any message. | Direct delivery saves a copy but is a second path for the audit to understand. |

## Measurements

`benchmarks/run channels`: real replicas on the simulated cluster, Poisson traffic, every message echoed. Simulated time has
no CPU cost and no contention for the disk, so the counts are what the settings ask of a machine, not what one delivers.
Each row changes only what it names.

| Setting | Data packets/s | Control packets/s | Engine syncs/s | Echo p50 / p99, ms |
|---|---:|---:|---:|---|
| Defaults, 700,000 messages/s | 623,989 | 0 | 74,665 | 2.1 / 2.8 |
| Acknowledge at once | 623,825 | 245,445 | 74,763 | 2.1 / 2.8 |
| Flush interval 1 ms | 611,237 | 0 | 74,715 | 2.3 / 3.4 |
| Flush interval 2 ms | 523,706 | 0 | 74,787 | 2.7 / 4.5 |
| Flush interval 5 ms | 293,703 | 0 | 74,171 | 4.7 / 7.5 |
| Flush interval 10 ms | 153,381 | 0 | 63,660 | 7.4 / 12.5 |
| Engine entry interval 2 ms | 544,173 | 0 | 17,634 | 2.9 / 4.2 |
| Engine entry interval 5 ms | 453,673 | 0 | 8,094 | 4.4 / 7.0 |
| Both 5 ms | 293,727 | 0 | 8,005 | 6.9 / 11.3 |
| 7,000 messages/s | 6,945 | 3,915 | 7,227 | 1.5 / 2.1 |
| 7,000 messages/s, acknowledge at once | 6,945 | 5,208 | 7,237 | 1.5 / 2.1 |

- Delayed acknowledgements remove 28% of the packets at peak, for no latency. At 1% of peak they remove 11%.
- **Batching does not happen by itself.** The total is large, but it is spread over 1,536 channels of 455 messages/s each, so
  a packet carries 1.1 messages. A flush interval of 1 ms saves 2%; halving the packets takes 5 ms.
- The entry interval is the cheaper setting: 2 ms removes 76% of the engines' syncs for 1.4 ms at p99.

Both intervals are 0 in `ReplicaConfig`, because the right value depends on how many nodes share a host.

## Finding a new leader

Time from the receiver's election to the delivery of a message that was sent to its old leader, median and maximum of 20
seeds, in a one-off run on the fixture of `ChannelTest`:

| | Old leader killed | Old leader paused |
|---|---|---|
| The sender probes after 300 ms | 72 / 295 ms | 231 / 299 ms |
| The new leader also announces itself | 0.6 / 0.7 ms | 0.5 / 0.7 ms |

A shorter probe timeout was rejected: when commits slow down under load, every channel would probe three nodes at once.

One case was missed at first. A leader announces itself only to groups that it knows of, so the first message ever sent to
a group that was down still waited for the timeout. MicroRaft's slow elections hid this, and the test failed as soon as it
ran on the faster log. A sender that knows no leader now keeps reconnecting while it has messages.
