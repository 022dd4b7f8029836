# Backup, standby and recovery

## Problem

A backup needed a full stop. When two of three nodes lost their disks, the only remedy was the last cold backup, which discarded 11,796 fill events that the survivor
had. A restore was a manual procedure of copied files and edited secrets, and issued trade ids and sequence numbers again.

Credit moves between groups, so any restore needs a consistent cut of 68 logs.

## The cut: markers or channel positions

| | Markers (Lai-Yang, the design on paper) | Positions (built) |
|---|---|---|
| Order path | A field in every packet, a check before each record, an entry a second | Nothing |
| Lost at most | The interval of 1 s, plus the copy's lag | The copy's lag |
| A stopped gateway | A special case, decided by the channels' positions after all | No special case |
| Logs of earlier releases | No markers, so a second mechanism | The same code |
| Cost of finding the cut | A scan | A replay, which the verification and the report need anyway |

Messages and acknowledgements leave a group only after their commit. So what all groups have committed at any instant is a consistent cut, every entry is a checkpoint, and there is no domino
effect. Consistent cuts are closed under union, so a latest one exists within any copies, and it includes every instant that all copies reach. The marker design was not built.

The logs hold what a group has received and what it has had acknowledged, but not what it has sent: that is an output of the state machine. Three ways to get it were considered:

1. Replay each group alone, record its positions after each entry, and roll back to a fixpoint. It needs traces of about the logs' size, and a second replay up to the cut.
2. Log the sent positions. That is work on the order path.
3. Replay all groups together, and apply an entry only once its peers' states have caused it. It ends at the cut with the states in memory.

The third was built, mainly for a case that positions alone get wrong. A group that restarts without its last entries sends *other* messages at the same positions, and that is exactly the data of
a cluster that shows `restore_required`. In the joint replay the sender's backlog still has the bytes, so they are compared. One gap remains: a receiver's snapshot that already includes a lost message cannot be compared.
That needs a snapshot between the loss and the stop of the cluster, and a restarted sender that has since sent at least as much on every such channel.

An entry counts if a later record marks it as committed, or if two replicas hold it. Any other could have been replaced, and the same gap would then be open in every recovery from a follower; the report includes them.
The first version had only the marks. A gateway that was killed hours before has always sent the messages of some unmarked entry, so it held the whole checkpoint back by those hours.

Forwarded commands are no constraint on the cut. An engine already tolerates one whose sender never commits, and the fence releases a reservation.

**Wrong guess.** The first backup under load found no checkpoint. A shard logs a message to itself and its acknowledgement in one entry, so that entry waited for itself. The model has no such channel.

## The recovered cluster

`recover` applies one more entry to each group, and writes only the resulting snapshot. So no node, audit or event store has to understand a jump of the sequence numbers.

- Shard 0's entry has an ordinary halt and fences every gateway. Each other group's entry has shard 0's whole backlog, so the halt and the fence precede any order in transit, and follow any resume in transit. An engine matches nothing in that entry ([B940](bugs/b940-recovery.md)). No new way to halt or cancel was needed.
- The design's incarnation number is the existing `cluster_id`, which peers, directories, clients and resume points already check.
- A counter of incarnations would repeat if one backup is recovered twice. Numbers instead advance by the microseconds since the checkpoint, plus 2^32.
- A withdrawal that was pending at the cut may have been paid afterwards. It is dropped without a result, and a refusal during the halt is not recorded, so that the desk can enter either under its id.
- The latest archive files are regenerated by the replay, because only two replicas need to have them.

## The standby

A hot standby that runs all state machines would know its exact cut at all times, and cost as much CPU as a node. The one that was built only copies records and snapshots, and replays every 5 minutes to
prove that it may delete older files. Deleting by age is wrong: if one group is unreachable, the only cut may be an old one.

It polls over the replicas' HTTP ports instead of joining as a Raft learner, so no leader keeps state for it and nothing can wait for it. The segment files are up to 2 s behind the write-ahead log, so the route reads the replica's memory.

The design wanted a site that restarts to start halted. Its nodes wait instead: a halt would need a replicated flag, and would not stop a withdrawal.

On one machine with a proxy that adds a round trip of 30 ms, 13 groups and 5,000 orders/s, the lag was 0.3 to 0.5 s. It was 1.1 s when a node was paused, and unchanged when one was killed. After all nodes were killed,
the checkpoint was 0.28 s old.

**Bug before the release.** A standby could not verify itself until its shard had a snapshot, because the archive's directory did not exist yet.

## Scheduling the replay

The first version advanced all groups in parallel rounds. 900,000 entries of 13 groups took 21,000 rounds: 17.4 and 4.8 s, against 2.6 and 1.7 s on one thread (cold and warm, on a busy machine). A blocked group now
waits at its peer, which resubmits it: 8.1 and 4.0 s on 31 threads, and 4.4 and 1.9 s on 4. Entries of 2 µs gain nothing from threads; those of the full size are meant to.

## At full size

One machine of 32 cores ran the three nodes, the load and the copy, on one disk: `benchmarks/run load --preset tidemark --seed 941 --duration 55 --skip-audit --run-beside COMMAND`. There is one run of each, without an audit or an added round trip, so none counts.

| Beside 300,000 orders/s | Accept p99 | Rejects | Stolen cores |
|---|---|---|---|
| Nothing | 26 ms | 64 | 1.8 |
| A backup from second 25: 1.5 GB in 59 s, 159 CPU seconds | 822 ms | 79,727 | 2.3 |
| A standby: 3.1 GB, 194 CPU seconds | 621 ms | 404,600 | 3.9 |

**Both miss the target of 20%.** The worst seconds, of 0.4 to 1.2 s, fall into the time of the verification, which then replayed on all cores; the backup's did so at the lowest priority. The backup's first six seconds, in which it
presumably only copied, had a p99 of 14 to 21 ms. The host was noisy too: that run had 774 ms before the backup started, and the standby's run had 20 to 276 ms outside those seconds, which this cannot attribute.
The launcher now gives both commands four cores and the lowest priority. That is not measured, and neither is a copy on another machine, for which both are meant.

The standby's lag was 0.3 to 0.8 s in 19 of 23 samples, and up to 2.7 s during the verification. Its promotion took 78 s: 46.6 s for `recover`, 30.1 s for the start and 1.5 s for the resume. The recovered cluster passed the audit.

## Checks

| Model | States |
|---|---|
| 2 groups, 3 messages, any snapshots | 393,924 |
| 3 groups, 2 messages | 342,812 |
| 2 groups, a lost entry, no snapshot (3 messages; the build runs 2) | 306,335 |

Each of five removed rules gives a counterexample of 4 to 6 steps. In the simulator, every seed copies one to three replicas of each group amid its faults. Its logs are so short that about a tenth of the copies share no instant, which
the check requires to be the only cause of a refusal. The planted bugs `checkpoint-ignores-acknowledgements` and `recover-without-fence` fail at seeds 37 and 3.
