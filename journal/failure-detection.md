# Failure detection

## Problem

Clients must be answered within 300 ms of a killed leader and 500 ms of a paused one, with no false elections among 204 busy
JVMs. All figures are from a shared 32-core virtual machine under other load.

## First design: a fixed timeout

A closed connection starts an election at once, so the timeout serves pauses and partitions only and can be as long as the
500 ms allow: 350 ms, counted only while the observer runs, and both followers must agree.

On the `small` preset at 18,750 orders/s (load average 45 to 90), a script signalled gateway replicas during one replay and took
the longest time to answer an order scheduled within the next second:

| Fault | Longest answer, ms |
|---|---|
| `SIGKILL` of the leader | 85, 100, 85 |
| `SIGSTOP` of the leader | 415, 402, 398 |
| `SIGTERM` of the leader (handover) | 58, 24, 28 |
| `SIGSTOP` of a follower | 12 |
| A follower killed and its directory deleted | 8 |

18 JVMs that started and traded on 2 cores held no extra election, in two runs.

## It failed on an overloaded machine

Three runs of 204 freshly started JVMs at 100,000 orders/s, at load averages of 190 to 260, held 9, 14 and 17 extra elections.
A safepoint log of the second run showed collections of 0.4 to 1.2 s. Elections came in chains within one group: the
successor went silent within about a second as well.

We logged every gap between messages from the leader. Most timeouts followed several gaps of 100 to 300 ms within the
preceding seconds; a few had no warning.

| Option | Verdict |
|---|---|
| A longer fixed timeout | Misses the 500 ms on a healthy machine. |
| Heartbeats from another thread | A collection stops that thread too, and it would hide a stuck event loop. |
| A multiple of the longest recent gap | One long pause would slow the next failover. |
| **Two more intervals per late contact, halved every 2 s** | Chosen (`DelayHistory`). A healthy machine keeps 350 ms; an overloaded one reaches 1.4 s. |

Only the last was built. It is tested in simulation; its effect on the full-size run has not been measured. It cannot help
against a long stall that comes without warning.

## Idle cost

Heartbeats are not free while the JVM is cold. 12 s after their start, 18 idle nodes used 0.28 cores with a heartbeat interval of
50 ms, 0.29 with 87 ms and 0.13 with 1 s (one run each, about 30% of it in the compiler).

## From 350 to 110 ms

The target for a paused, cut-off or powered-off leader became 150 ms. The timeout is now 110 ms with five heartbeats, which leaves
40 ms for the election, the new session and the backlog.

- The timeout also bounded waits that include a sync or a first round trip: a candidate's election, a handover, a snapshot chunk, and
  the leader's own check of its followers. Those keep 350 ms, so a slow disk or a distant replica causes no new elections.
- Batches to the standby, followers' deferred applies and the final commit record were multiples of the heartbeat interval. They keep
  their 50 ms unit, or the shorter interval would have doubled their syncs. A primary that receives entries gets no heartbeat.
- Two intervals per late contact would have been 44 ms. The extension is now twice the lateness, with the same 1.4 s in all. A stall of
  the observer extends it too: after a whole machine stalls, the leader may resume later than its followers.
- A leader that runs for 50 of every 170 ms used to keep its term. It now counts as starved, and hands over.

### Leases across a leader change

A gateway dropped its leases at each leader change, because log time omits the interval between two leaders. In a run on three
processes, the wait for new ones took 8 and 26 ms after elections of 13 and 24 ms; with the shard down it never ends.

The arrival time of an entry is no bound, since a standby or a partition can delay it for any time. The wall clock may jump. So the
leader's probe echoes a timestamp of the follower beside the age of its term (`TermClock`), and the successor logs the resulting upper bound in
its first entry. The bound exceeds the real gap by at most one probe interval and a round trip, of a lease of 6 s.
