# Recovery without trusting the disk

## Problem

A and B acknowledge entries that C lacks, both die, and B returns with an old disk. In plain Raft B and C elect a leader and
the entries are gone. Nothing on B's disk shows that it is old.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Separate commands to create a group and to replace a member | Covers an empty disk. A restored backup looks like a normal restart. |
| Viewstamped Replication's recovery: answers from a majority of running replicas, leader included | Never ends when two or three replicas restart. It needs a second protocol for that case, and a third for the first start. |
| One peer's answer | That peer may be a deposed leader. B forgets that it voted for C, and helps A to commit over C's entries. |
| **Both peers' terms; a recovering vote counts only in a unanimous election** | Chosen. One rule covers the first start, any restart and a deleted directory. |

The cost is availability: with one replica dead, restarting a second one stops the group, where plain Raft would continue.
`--lost-node` falls back to plain Raft's assumption for that case.

Terms belong to replicas (`term % 3`). That removes the stored vote, which an old disk could forget, and split votes.

We considered not syncing the term at all, since recovery fetches it. It would save one sync per election. It is unsafe: if
the new leader and its voter both restart before the first entry is synced, nobody remembers the term, and a late packet of
that term overwrites what the old leader has committed since.

## What went wrong

**Candidates deposed each other for ever.** Without split votes there seemed to be no need for any delay. Seeds 9 and 296 of
the first 1,000 went through more than 4,000 terms in 10 s: each candidate granted the other's pre-vote, then won, appended
one entry and was deposed. A candidate now refuses pre-votes for one election timeout, as a voter already did.
After that fix seeds 0 to 19,999 passed.

**Damage on all three disks would have been silent.** Each replica cuts its log at the damaged record, and the three then
agree on the short log. That is outside the fault model, but the evidence is cheap: every record carries the commit index, so
a replica that finds intact records behind the damage refuses candidates whose log ends before that index. The first version
searched the rest of the segment for any valid record. A client's payload could imitate one, so it now follows the damaged
record's length field only, and misses damage to that field in the last segment.

**A wiped replica never caught up under load.** Each new snapshot trimmed the snapshot or the entries that the replica was
still fetching. The random tests missed it, because their snapshots are small and their load ends before they check recovery.
With a budget of 2 MiB, a snapshot of 1.5 MB, 2 MB/s of entries and a round trip of 20 ms, the replica was still recovering
after 5 s, about ten transfer times. The leader now defers the next snapshot while a follower answers but is behind, for one
budget of entries at most, so that a stalled follower cannot fill its peers' disks. A transfer moves 64 KiB per round trip,
so a load that writes about a whole budget during one transfer still needs a larger budget.

## Can the tests see a bug?

Each line is one planted change, run against seeds 0 to 499 of `RaftSimulationTest`.

| Planted bug | Failing seeds |
|---|---:|
| A vote ignores the candidate's log | 368 |
| A recycled segment keeps its first record | 299 |
| No `fdatasync` of entries | 207 |
| A restarted replica counts at once | 204 |
| No directory sync for a new segment | 186 |
| No record checksum | 164 |
| A follower commits beyond its matching prefix | 144 |
| A snapshot is renamed unsynced | 103 |
| Recovery ends without catching up | 44 |
| A follower acknowledges before its sync | 15 |
| A vote compares log lengths only | 4 |
| The leader counts its unsynced copy | 2 |
| One peer's term suffices | 1 |
| No sync of the page cache at start-up | 1 |
| An entry of an earlier term commits alone | 0 |
| The term is not saved | 0 |
| The synced index survives a truncation | 0 |

Random faults missed the last three and barely saw the one before, so each of those four has a scripted test that fails with
the bug planted. The first script for the earlier-term rule passed with the bug as well: all entries reached the follower
within one sync.

## Restarting while a replica is dead

A dead host plus one clean restart stopped a group until an operator used `--lost-node`.

| Option | Verdict |
|---|---|
| Skip a peer that has been silent for long | Unsafe. The survivor may have been cut off while the restarted replica committed with the silent one. |
| A configuration entry in the log | Needs the configuration in snapshots, and still needs the rule that both others sync it first. Not built. |
| **A record beside the term, in three phases** | Chosen (`Membership`). The order path and the snapshots do not change, and a `term` file of 0.1.0 is a valid record. |

It has a cost that no design without clocks avoids. If the excluded replica returns and one of the other two fails before it is
readmitted, two live replicas wait for the third. The absent one holds an active record and cannot tell a crash of its partner from
a partner that went on without it and was then rolled back. Readmission therefore does not wait for the replica to catch up. In one
run of `benchmarks/run failover --nodes 3`, six groups readmitted a restarted process within 0.7 s of its start of listening.

What went wrong, all of it in liveness:

- On paper, a voter with a pending record refused the only replica that had the latest entries, after a later leader had ended the
  exclusion without it. Our first repair let that voter write a record of its own, which could overwrite an active one and was unsafe. Now
  only leaders write records, and a pending record names a log position: a candidate ahead of it is not excluded. An excluded
  replica therefore must not learn of snapshots, which would move its log too.
- The model then found, in 12 steps, two replicas that each excluded the other after the leader had lost its disk. Vote requests now
  carry the record, and the later one wins.

`recovery/` holds in 371,696 states with the quick bounds, and in 5.2 to 14.1 million with each of the four large ones. Each of its
eight rules has a counterexample of 7 to 15 steps.

`replication/planted-bugs/run` plants four bugs in the real code. `RaftExclusionTest` catches all four. 200 seeds of
`RaftSimulationTest` with an exclusion delay under 100 ms catch only `count-excluded-follower`: the others need an old disk
within a particular phase, which is what the model and the scripted tests are for.

## `--lost-node` revived an exclusion

With `--lost-node` added, the model finds a loss of committed entries under the rules of 0.2.0 in 10 steps. With the rules below it holds in
47,037 states with the quick bounds, and in 1.8 and 8.3 million with the two large ones.

B and C have excluded A. C is declared lost, and A and B commit. Then B returns with an empty disk, and adopts the active record on C's
disk. To B and C this is the same as a history without the declaration, so no rule can resume in one and wait in the other.

| Option | Verdict |
|---|---|
| Refuse `--lost-node C` while A is excluded | Safe against every copy of B's disk, but the group stays down until a third machine exists. Not built. |
| Trust an active record only on a replica that has kept running | As safe, but the two replicas could never restart together. Not built. |
| **Trust it on a running replica, or on both disks** | Chosen. It gives up one case: both stop, and one of them loses its disk. |

What remains is a copy of B's disk from that same exclusion, together with C's disk. These are two old disks, and
`recovery/without-one-obsolete-disk` keeps the counterexample. Two more changes were needed:

- A starting replica saved its peer's record at once, so after a second restart both disks held it. It now saves the record at the end of that step.
- The declaration overrode the exclusion in memory only, and the new leader could commit before its own record was synced. The
  declaration now writes a record, which a vote syncs on both disks. That also removed the override.

Our first model let C start at any time. It lost entries in 11 steps: C learned A's record before the survivors' election, and B's after B had
lost its disk. The option's assertion that C is stopped therefore has to hold until the survivors are ready, as the manual now says.

## A broken link led to an exclusion

A leader excluded a follower that only it could not reach. When that leader stopped, the other two were connected but could not
commit, and reported ready because they knew a leader. Probes now carry the time since the third replica last echoed one, and a follower is silent
only if it is silent to both. Readiness now follows commits.

That exclusion had hidden another outage. If the replica between the two restarts, the election must be unanimous, and the replica with the
longest log cannot reach one voter. A recovering replica now relays votes. When every replica relayed them, two
one-way partitions of `anyPartitionOfLeaderCostsOneTimeoutAtMost` became outages.

We also made a leader resign when only the excluded replica responds. `exclusionDoesNotEndWithoutPartner` then failed: the campaigns that
followed spread the pending record, and the group had to wait for all three replicas. We removed that rule.
