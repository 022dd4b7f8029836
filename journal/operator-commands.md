# Operators' commands and the daily settlement

## Problem

Every group has its own copy of the reference data in its own log. A new account must have the same index everywhere, no
group may receive an index that it does not know, and a command must apply once even if its client dies halfway.

## Who coordinates

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| The client sends the command to all 68 groups | Two clients can assign different indexes, and a dead client leaves a change half applied |
| A separate configuration group | Three more processes and a fourth state machine, for a few commands a day |
| Shard 0 orders commands and rolls them out over the channels | Chosen. Its cost is that every command, the kill switch too, needs a majority of shard 0 |

Completion is polled rather than pushed. A node therefore has one code path for all admin traffic (optional append, read
barrier, read), and keeps nothing about a command that a failover could lose.

## Two first versions that were wrong

Both were found while writing the partition tests.

**The kill switch went to the gateways alone**, and counted as complete once an unreachable gateway was fenced. But a gateway
that is cut off from shard 0 only continues in a new epoch with the other shards, so a member could trade after its
kill switch was reported complete. The orders of a dead gateway also rested until the fence, 10 s later. Engines now apply
the switch too. That closes both gaps, and the cancels take two hops from shard 0 instead of three.

**A settlement checked `isResponsive` for each engine** before it stopped matching. A channel is unresponsive only while a
message is unacknowledged, and a shard rarely writes to an engine, so a dead engine looked healthy and the others stopped
until it returned. A settlement now begins with a probe that changes nothing.

## The settlement cut

Letting trading continue would need each shard to keep two days' positions until the last engine's marker arrives. Stopping
the gateways first would make settlement wait for a lost gateway. Instead the engines stop: after its marker, an engine
expires a gateway's orders until that gateway's own marker arrives, and gateways get the new day last. A lost gateway then
delays only itself. The cost is a pause in matching of a few commits and one correction pass per day.

## Measured

One run on 42 idle processes with 90,000 accounts, on a shared 32-core machine at a load average of about 43, timed at a
freshly started client of `RiskDesk`:

| Operation | Time |
|---|---|
| Kill switch, until the member had all 200 cancels | 146 ms the first time, then 40, 28, 21 and 14 ms |
| A lower default limit, which 434 sides exceeded | 221 ms |
| Settlement | 170 ms |
| The 50 most used limits, which scans all of them on the shards' event loops | 138, 46 and 36 ms |

The first kill switch misses the 100 ms target. It was the first command that the client and the cluster had ever run, and
how the time divides between them was not measured. The node's warm-up now also builds the encoder of the reply; the gain
of that is not measured either. [risk-desk.md](risk-desk.md) has the later figures and the paged scan of the limits.

## The longest commands

Measured on 15 processes with 30,000 contracts, on 32 shared cores at load averages of 20 to 70. Times include the start of the `desk` JVM.

| Variant | Add 100,000 accounts | Settle 30,000 contracts | Elections |
|---|---|---|---|
| Each message of 400 rows copies the reference data; each row is checked by reflection (1 run) | 24.0 s | 9.2 s | 10 |
| A change applies at its last message, and the reflection is cached (1 run) | 6.1 s | 3.6 s | 1 |
| And a logged command is not checked again (3 runs) | 5.6 to 5.7 s | 3.2 to 3.4 s | 1 in each |
| And shard 0 parses, hashes, plans and applies in four entries (2 runs) | 5.0 and 5.6 s | 3.1 and 3.2 s | 0 |

In one entry those four steps took 1 s on a cold JVM, 450 ms of it to parse, and the election timeout in all these runs was 350 ms.
Single steps take more than 110 ms, so a timeout that short can still expire. The guess that the followers
would stall at the same moment, and so not count the leader's silence, was wrong: they applied the entry after the leader.
