# Fault tests on real processes, and the independent verifier

## Problem

The simulator covers the state machines, the log and the channels, but not sockets, sessions, the client library or answers
from followers. The audit replays production code, so a wrong formula or a wrong idea of a promise could pass both. Something
had to judge the running system from outside.

## The verifier

It was written from the requirements and `docs/`, without reading the audit's source.

| Option | Outcome |
|---|---|
| Search for a linearization | Not tried. A history has 100 million rows, with hundreds of thousands of requests in flight after an outage. |
| Apply events in the order of their arrival | Unsound. Gateway B may accept an order with money that A released before A's client hears of it, and a fence cancels orders 10 s before. |
| Count a use only while it is certain | Chosen. One sort for each resource, and no false alarm under any timing. |

Certain use alone never counts an `ioc` order or one that a fence cancels, and those are what a woken gateway would wrongly
accept. So each accepted order must also have fitted at some instant between its sending and its answer.

Collected margin has no useful lower bound for an account with both sides of a product, because the ledger sees the fills of
two engines in any order. Instead of a cleverer checker, the test exchange has a product with a constant lot margin and
one-sided traders, for which the bound is exact. Everything else is compared to the cent at the end.

It is plain Java with strings and `BigDecimal`: 4.5 minutes for the soak's 94 million rows, and 11 minutes for the 100 million
compressed rows of 90,000 accounts. It reported no false alarm, from its first history on.

## The tests

A tape has a fixed length, but a fault takes ten times as long on two cores. The tests therefore trade until every route has
made progress, and record the history themselves. Partitions need no root: the topology advertises `127.0.0.2`, where a proxy
reads the first frame to learn who is calling. It delays one gateway's replicas by 2 ms, so that their followers answer clients
if a sync takes less than that. At first no test asserted that they did; now one does, with a delay of 20 ms and a counter in the client.

Every scripted test passed at once, which says little about the tests. So ten of the simulator's planted bugs were run through them:

| Planted bug | Caught by |
|---|---|
| `skip-group-limit` | The verifier, from one lot too many |
| `leak-pinned-credit`, `reuse-fenced-credit`, `withdraw-before-recall` | The audit only. No order had used the error yet. |
| `commit-without-follower`, `accept-fenced-order` | A node stopped |
| `vote-with-old-disk` | Missed alone, since the replica still waits for both peers' terms. Caught with that rule removed too. |
| `no-duplicate-transfer-check` | Missed at first: no fault hit the millisecond between a commit and its answer. A test that drops all answers was added, and the verifier catches it. |
| `no-duplicate-request-check` | Missed. The client does not send again what the new session reports as applied. |
| `incomplete-snapshot` | Missed. It needs a margin call at the moment of a snapshot. |

Starting a JVM costs more than any fault. The first set took 297 s on two cores. Now the groups get different disk faults at
once, and the three procedures with the most restarts run only with more cores or in `check-promises`.

## What was found

No run produced a wrong answer. The defects were in what an operator does after a fault:

| Defect | Found by | Fix |
|---|---|---|
| A group that had lost two disks, or was restored alone, continued from its earlier state. Its peers would drop its new messages as duplicates. | Reading the channels in order to document the procedure | A peer then acknowledges bytes that the log never sent. Either the leader is deposed or the log has lost entries, and one read barrier tells which. |
| A client waited for ever once a replica with a new address became the leader: 27,741 of 35,502 requests unanswered. | Replacing a host under load | After 1 s without a leader it asks each replica for the directory, once for each connection. The same run then answered everything, within 1.05 s. |
| A node that had just been started looked stopped, because its command line is empty while `setsid` executes `java`. | Seed 3 of the random faults | Starting returns once the process can be found. The test is unchanged. |
| Nothing told a script when the next host may restart. | Writing the rolling restart | `cluster status --wait` |

Seed 3 also made the audit report a withdrawal that was acknowledged before a recall. The raw log shows the request in entry
26,753, the oldest retained snapshot at 27,003, the client's retry after a failover in 27,088, and every holder's answer by
27,090. The ledger was right. An audit that starts from the snapshot sees only the retry, and must not take it for the request.
Seed 7 failed in the same way, again with the request before the snapshot and a retry behind it.

## Failover times

Of four runs of `benchmarks/run failover`, one ended early because a restarted follower was not ready after 8 s. Its logs were
not kept. In the next two runs the five cold JVMs needed 5 to 6 s on the loaded machine, nearly all of it before they listened.
The allowance was then raised to 16 s, which could have hidden a stalled recovery, so it is 8 s again.

In the gateway's logs a handover's election took 3 to 16 ms, and the new leader was ready 12 to 77 ms after the handover began:
it first applies an entry and asks for its leases again. Carrying the leases over a planned handover is the next thing to try.

## The full-size run

The first audit failed with "the entry is committed, but only one replica holds it". The directories had been copied while the
nodes ran and renewed leases. All 240 entries that only one copy held date from the three seconds of the copying, 90 s after the
last answer. The hosts were gone by then, so those entries were removed from the copies, and the audit passed. Stop the nodes first.

At 102% utilization the market maker's orders wait for up to 1 s at every gateway in almost every second. The slowest accept
therefore says nothing about a failover, and the gap is measured as the silence at the client.

The one-way partition took 543 ms. The leader resigned on time, but its message did not arrive. The likely cause is that TCP
stops sending soon after its acknowledgements stop, which the simulated network does not model. The followers had heard the
leader for another 150 ms and then needed their own timeout. Only a shorter timeout would help, and that has not been tried
against false elections.

After the power loss on all hosts, the warm-up was three quarters of the outage. `warm_up_cpu_seconds = 0` would skip it, and
meet the backlog with cold code. That was not measured.

Resident memory in the soak was not quite flat. The live heap stayed under 43 MB, so the growth is probably garbage that reached
the old generation, which is large enough not to have been collected. A longer run would settle it.

## A gap in a new session's request ids

`check-promises 120 7` ended a client with `malformed_frame` after its whole gateway had been paused. The leader's log and the
code point to this sequence: on waking, the leader opened the client's new session and also applied two requests left in the old
connection. The client received their answers before it had sent them again, and skipped them, which the new session saw as a
gap. The client now sends every request from the session's `nextRequestId` on, answered or not. Relaxing the leader's check
instead would not have covered an answer from a follower that is ahead of the leader.

## Checks that could not fail

The verifier reported 0 checks of `deposit_usable` in every fault test. The tests never ran that rule, because it does not hold
through an outage, and it needs a member without fills, which the workload lacked. It also counted only rejections, even ones that
proved nothing. It now counts the orders that certainly fitted, a separate member deposits while no group is down, and a rule
without a check fails the test.

## Suspected wrong answers

| Suspicion | A test showed | Fix |
|---|---|---|
| A restarted follower is ready too early | Ready with 3,000 of 20,000 events applied. A simulated replay takes no time, so the test has to slow the node | Ready once it has recovered and then reached the commit index |
| Members share `RecentResults` | A member that chose overlapping request ids turned another's repeated result into `unknown_account`. A flood of mass cancels evicted it | Results by member and client id; the largest member is evicted |
| Marks of the binary protocol are not in the change history | Known from the code | The engine reports them to shard 0. The sender is a command of its own, because a full batch leaves no room for a wrapper |
| A total row in an accounts upload | Refused in six forms, and no account is added | The error for an empty `member` now has the line |

## A withdrawal of one cent too many

With the entry intervals of 204 nodes, one of 19 scripted tests saw a withdrawal of `available` plus one cent succeed. Its
history was lost, because JUnit deleted the class's directory after the failure. `FaultTest` now keeps it.

With `engine_entry_interval_us=60000`, five of six tests failed in the same way. Each time the check had read `available` while
its own immediate-or-cancel order for the last lots was still frozen, and the engine cancelled that order before the withdrawal
was acknowledged. So the funds existed. The check now first requires that nothing stays frozen, and all six pass at that interval.

## The independent check of 0.2.0

A reviewer who wrote none of the code listed the promises of the requirements and `docs/`, and ran `check-promises` at 845c3ec.
The 32 cores were shared with other builds, at a load average of up to 217.

| Run | Random faults | Scripted faults |
|---|---|---|
| `150 48211` | 24 faults, no violation in 560,000 checks | 20 of 20 passed |
| `150 73019 nodes=3` | 16 faults, **one violation of `deposit_usable`**, no other in 810,000 checks | 15 passed, 3 skipped, 1 wrong test |

After the last fixes, at d03e0a1, `RandomFaultTest` found no violation in 24 faults of seed 66103 and 16 of seed 24989 with `nodes=3`.
The load was lower by then, so that says nothing about the violation below.

### A deposit that was not usable at the second gateway

A member deposited 200, and 1 s later sent an order for 100 to each of two gateways. One got `credit_unavailable`. All three
processes had been restarted 6 s before, and a round trip to the ledger took about 250 ms. The logs show, in ms after the orders:

| Time | Entry |
|---|---|
| 60 | The shard has gateway 1's request, and grants 150: the claim and a surplus |
| 134 | It has gateway 0's request and only 50 left, so it trims gateway 1 |
| 428 | The 50 return, and it grants 100 |
| 569 | Gateway 0 logs the grant. Its order's timeout was 100 + 4 × 91 ms |

`RefillTime` counts a round trip as at most 100 ms, so that an outage does not inflate the timeout. The two real round trips
therefore outlasted the four counted ones. No money was at risk, but the order fitted. **This is not fixed.** A higher cap also
moves the shard's sweep delay and needs a higher `Granter.REQUEST_TIMEOUT_NS`, and lengthens every wait under a partition. Granting no
surplus that leaves the pool below one claim would have avoided this case. Neither has been measured.

### Promises that the check did not cover

| Promise | Now |
|---|---|
| The archive lists every fill and transfer once | Compared with the history after every test |
| No trade after a cancel-all or a kill switch | `CancelFaultTest`: 393 commands during 24 random faults, 28,474 fills, no violation. With the cancel-all left out the test fails |
| The loss of one replica cancels nothing on disconnect | 11 kinds of fault in both layouts, no such cancel |
| A lost gateway's cancel-on-disconnect orders leave within 1 s | 4 kinds of fault, no later trade. With a plain session the test fails |
| Settlement, FIX, TLS, power loss and failed syncs under random faults; a fence on shared nodes; a price move within 2 s | Still only in scripted tests, the simulator or benchmarks |

### Tests that their authors changed

| Change | Verdict |
|---|---|
| `LedgerPropertyTest`, `RecoveryCheck` | Stricter: equity is exact, and the last cent is also withdrawn before the marks |
| `ChangeCheck` | Right: an order belongs to the epoch in which its entry began |
| `LongFaultRun.mayCostMajority` | As old as that run. Two long faults of single nodes in one group are left to `RaftSimulationTest` |
| `RaftElectionTest` | Two bounds are tighter. The third case stalled all nodes instead of the leader, so a case with the leader alone is back |
| `ReplicaSpeculationTest`'s padding; the flood's divisor and the retention | Follow the omission of zero bytes. The flood still has 65,536 orders, and the log is trimmed sooner |
| `ChannelTest`'s idle probes | The old bound holds under traffic, and the new one is the probe rate |
| Cancel-alls in half of the simulator's runs | Right: a cancel-all would explain a wrong cancel |
| `FaultTest` with `nodes=3` | The test of broken links cut nothing, and no disk failed. Both are restored. The wait for events from followers could not end, since shared nodes commit nothing early, and is left out there |
| `AllocationPolicyTest` | Enabled again, but it allows one false reject in 30,000 orders where it allowed none. The old bound fails on today's tape, also with roomy limits |
| The verifier's order ids | Follow the rule that an undecided order can be overtaken |
| The verifier's `frozen` | A range only after a replace or with a close, since events show no marks. Each test also requires zero after its last cancel |

## Review of the three checks that dcce759 changed

A model that had not written that commit reviewed it from the diff, without its failing seeds. With both tightened checks, 200 of
200 seeds pass.

| Change | Verdict | Now |
|---|---|---|
| `ArchiveCheck` reads the archives again while events arrive | The comparison is as exact as before. But the loop had no bound, so a cluster that never came to rest would pass late or hang | At most three passes |
| `DisconnectCheck` drops a timeout when the faults change | The old check was wrong for a gateway that returned and was lost again. The new one was weaker: any unrelated change of the faults gave a lost gateway another second | Each gateway has its own time of loss. That is stricter than both |
| `LongFaultRun` waits for a group's recovery before its next fault of single nodes | Right: a recovering replica does not vote, so the second fault cost the majority, and the check demanded progress that is not promised. It adds a bound of 3 s on recovery. It does remove that overlap from the long runs, and `ShortFaultRun` still has it | Unchanged |

## Cases that shared nodes skipped

`leaderRebuildsBothFollowers` first moves all leaders to one process, because two lost shared disks hit every group. The test of a
lost gateway cuts its replicas' links, because a signal would stop every group. Its first version cut only the links to other groups,
and timed out: the gateway kept its majority, reached the other groups within its own processes, and was rightly not fenced.

## The independent check of 0.3.0

A model that wrote none of the code checked the promises of `docs/guarantees.md` at 30db6f6. The workload moves the marks
by up to 15%. **The three kinds of failure below were not fixed at that commit.** No failed check was repeated for a pass.

| Run | Result |
|---|---|
| `check-promises 150 58417` | Passed |
| `check-promises 150 91573 nodes=3` | Random faults passed. **One scripted test of a failed disk failed** |
| Simulator, seeds 300,000 to 301,299 | **6 failed** |
| `model/run` | 62 checks, no unexpected result |
| Planted bugs, 150 seeds each | 42 of 44 caught. Missed: `snapshot-without-scan-position`, `no-fence-without-loan` |

| Failure | Found by |
|---|---|
| After the disk fault, node-2 exits with "ledger-0-c was last run by node-0, which did not stop cleanly" | `FaultTest.sharedProcessWithAFailedDisk…`, third case |
| After recovery, a withdrawal of all withdrawable funds gets `insufficient_funds` | Seeds 300192, 300643, 300695, 300827, 300990 |
| A paused gateway's orders remain after 1 s. One of its links to the engine was cut when the pause began | Seed 300020 |

Three cases that were deleted with `ReplicaSpeculationTest` still apply, and are restored as `ReplicaCommitTest`.

## Review of the tests that changed between d74faf4 and 740bf6b

A model that wrote none of those changes read the diff of 121 test files: all but `AllocationPolicyTest` and `NodeProcessTest`.
**Four had become weaker.** Renames and pure additions are not listed.

| Weaker | What was lost | Now |
|---|---|---|
| `CollusionPropertyTest` | Its replacement bounds only the total of all members. Nothing checked any more, for random orders, that no single member's equity falls below zero or its requirement | The old test is back as `FairPricePropertyTest`, with the same seeds and assertions |
| `RaftSimulationTest` | One late entry gave every entry a second more to be readable on all disks | The earlier entries have their 1 s again |
| `ReplicaCommitTest`, `UncommittedEntryTest` | A fixed wait replaced the proof that the leader held the uncommitted entry | They require the leader's sync. The repeated session must also get both of its results |

The restored collusion test first failed on seeds 6 and 23 of 24: a withdrawal left less than the requirement at the fair price. Its
premise, that each step starts with the marks at the fair price, no longer held, because 20 lots now give a contract its own mark,
which trades in the lead do not restore. With an operator's mark on such a contract, 100 of 100 seeds pass. So while a thin contract has a false
mark, a withdrawal is judged at that mark. Held gains bound the damage at the settlement.

| Change | Verdict |
|---|---|
| `SingleBalancePropertyTest`, its model | Stricter: one outcome, and close reserves from a model of their own |
| `park_timeout_ms` in ten system tests | Stricter: all use the default |
| `ParkingTest`, `EngineSliceTest` (order of requests) | Right: the old ones required the overtaking that caused self-trades. The new ones are as exact |
| `NewOrderTest`, `OffMarketOrderTest` (price protection) | Right: `PriceProtectionTest` has the removed case |
| `MarkTest`, `EngineTest`, `SlicedCorrectionTest`, `ProductTradesTest`, `PlainMarks` | Right: volumes follow the new minimum, and the expected values are exact |
| `MarkCalculatorTest` | Narrower but right: it interleaves and repeats feeds instead of shuffling events, and a channel cannot reorder a feed |
| `StaleFeedTest`, the amounts in `ParkingTest` | Right: the boundaries moved with the rules, and both sides of each are still asserted |
| FIX: `FixOrderEntryTest`, `FixSessionTest`, `ClOrdIdArchiveTest` | Right: all seven unsupported values moved to a new test, and `FixRetentionTest` has the filled orders |
| `FixRecoveryTest` | No longer orders its addresses, and uses the documented HAProxy. QuickFIX/J without a balancer remains a documented limit |
| `FaultTest` on shared nodes | Both skipped cases run. A cut stands in for the pause of a gateway, so only the simulator pauses a whole group there. `CancelFaultTest`'s lost gateway still needs a process for each replica |
| `TapePlaybackTest` | Right: 4.5 to 6 ms became 6 to 7.5 ms, since the response takes four hops of 1.5 ms without follower events. The product is slower, and the range is as narrow |
| `RaftRecoveryTest`'s full disk | Right: a sparse segment does not grow, so the old fault could not fire |
| `WorkloadGeneratorTest`; `StoredDataTest` | The same bounds on 100 seeds instead of 12; the audit must now refuse logs that it cannot check |
| Deleted: `EventRingTest`, and cases of speculation, early commits, inline syncs and the idle task | Their code is gone. So is that of two cases deleted since: the entry interval in `ReplicaTest`, and follower events in `MemberClientTest` |

The eight reproductions of the faults of 0.2.0 in marks, collusion, closes and self-trades give their expected results on real processes at a10ef55.

## The failures of the independent check

| Failure | Cause | Now |
|---|---|---|
| The owner file | One flipped bit made `node-2` into `node-0` | It has the checksum of `node.lock`. `LogOwnerFileTest` flips every bit and cuts at every length. A file that 0.2.0 left still has none, until the first start |
| Five refused withdrawals | **The check was wrong.** In all five seeds a settlement had left another member's cash negative, and the refused part was exactly the held gains | The check bounds the held amount by the deficits and the member's statements, deposits the deficits, and demands the last cent as before. All five pass at 30db6f6 with it |
| A paused gateway's orders | The cut link healed 0.44 s after the pause, and delivered packets from before it. They restarted the 0.8 s | Packets carry their time of sending on the receiver's clock, in 16 more bytes. `DirectCancelTest` failed in four of six new cases before |

Two cheaper rules for old packets failed on paper. Ignoring a route that is not selected misses a cut too short for a change of route.
Demanding a fresh response only after the first probe allows 0.3 + 0.8 s. A late packet still postpones the loss by one survey, so that a
slow gateway is never lost. Several links that heal 0.1 s apart can therefore still add 0.1 s each.

| Planted bug | Why 150 seeds missed it | Now caught at |
|---|---|---|
| `snapshot-without-scan-position` | A replica had to take a snapshot within a pass of a few milliseconds, and another had to load it | Seed 3. `SnapshotCheck` restores a copy whenever a step is due, for under 1% of the simulator's time |
| `no-fence-without-loan` | A gateway had to be reclaimed, return, take no credit, and be lost again | Seed 6. One long run in four ends with that sequence |

## A write-ahead log for every simulated replica

Single replicas were simulated without the log, which production no longer does. With it, six tests failed:

| Test | Cause |
|---|---|
| `LogAuditTest`, two cases | **A bug of the audit.** It read only the segments, and reported "only one replica holds it" for a running or killed cluster. It now lays the log's frames over them in memory, and waits up to 3 s for a running replica's checkpoint |
| 2.16 syncs for a commit; a group that resumed 1.1 s late | Our first log had 128 KiB. Scripted tests of the log now have the real 4 MiB, and pass unchanged |
| The retention budget | It counted the log, which is outside the budget. The two such tests subtract its fixed size |

`RaftRecoveryTest` also had to damage the log, whose copy otherwise repairs the damaged segment.

## Does each fault of 0.2.0 have a test that fails without its fix?

The history did not show it: each test came in the commit of its fix, and the journal names few failing runs. So a model that wrote none of the
fixes disabled each at ed6b294, in 39 separate changes. **38 made a test fail.** The exception was the cause of L3's hang.

| Finding | What was disabled, one change at a time | Test that failed |
|---|---|---|
| L1, lost commits | The confirmation and revocation of an exclusion | `RaftExclusionTest` |
| L2, outage that reports ready | The peer's report of silence; the stall detector | `RaftExclusionTest` |
| L3, full heap | The order capacity | `MemoryLimitTest` |
| | The initial heap size | **None.** The test's heap was below the default initial size. `MemoryLimitTest` now reads the node's flags, and fails |
| L4, overload | The rejections; progress of acknowledgements | `OverloadTest`; `ChannelTest` |
| L5, hedged inventory | The deferral of searches | `LargeHedgeTest`, by the frozen amounts. Only benchmarks measure the time |
| L6, one member blocks others | The bounds on waits; on chunks; on permits | `RequestOrderTest`; `EventStreamTest`; `ConcurrencyLimitTest` |
| W1, stale feed | Unreported fills; other engines; the restart | `StaleFeedTest` |
| W2, self-trade | The order at the engine; at the gateway | `EngineSliceTest`; `ParkingTest` |
| W3, collusion | Held gains | `CollusionPropertyTest`, `HeldGainsTest` |
| W4, market orders | The protection price; the unfunded close | `PriceProtectionTest` |
| W5, unfunded steps | The member's permit | `MemberStepTest` |
| W6, marks | Volume by open interest; the ratio; the lead | `LeadContractTest` |
| W7, unusable deposit | Round trips above 100 ms | `RebalancingTest` |
| W8, queued order | The retraction | `MemberClientTest` |
| W9, working lots | The gateways' counts | `ConsoleSafetyTest` |
| W10, revoked token | The replicated revocations | `TokenRevocationTest` |
| W11, false success | Completeness and majority; old logs; output errors; replayed counters; fractions of a cent; profits in cents | `LogAuditTest`; `StoredDataTest`; `OutputFailureTest`; `MetricsTest`; `ProfitFractionsTest`; `ArchiveTest` |
| F1, lost fills | Older fills; sessions that await fills | `FixRetentionTest` |
| F2, wrong status | The first order's status; filled ids; evicted ids | `FixOrderEntryTest`; `FixRetentionTest`; `ClOrdIdArchiveTest` |
| F3, daily reset | The reset on a new day | `FixSequenceResetTest` |

## Review of the tests that changed after 740bf6b

The same model read the changed assertions of the tests and of the simulator's checks.

| Change | Verdict |
|---|---|
| `AllocationPolicyTest`, two replaced assertions | Weaker: nothing bounded the requests that a flood costs other members. Both old ones passed, and are back |
| Its bounds of 3 and 6 false rejects, 0 in 0.2.0 | **Still weaker**, now 3 and 1. Each must be a replace that W2's rule holds back, and any other cause fails. Three cases still use roomy limits |
| `FairPricePropertyTest` | The old seeds and assertions. An operator then repaired any wrong mark, which [B29](bugs/b29-thin-contract-withdrawal.md) has undone |
| `RecoveryCheck` (bde185c) | Right: the last cent is still exact. It bounds held gains only from above, and `HeldGainsTest` has the exact amounts |
| `ArchiveCheck` | As exact. It derives the rows of an expiry from the client's fills |
| `PreviousClientTest` | Right: it exempts only `HALTED`, whose translation both old clients must receive |
| Raft tests with the write-ahead log | Right. After the subtraction the peak is 2,384,122 bytes, so the bounds of 2,397,152 and 2,597,152 still bind |
| `OverloadTest` | New, and fails without the rejections. It lasts 4 s unless `overload.seconds` is set, and has one engine and one shard |
| `CancelFaultTest` | Its lost gateway now runs on shared nodes too, by cut links |
| `RandomInterleavingTest`, `FundsTest`, `RebalancingTest` | Follow the conversion of a close and the new slices. The expected values are unchanged |
| The audit's `TrackedOrder` | Lets any replace turn a close into an opening order. Only the verifier requires that the order was `auto` |
| `ProgressCheck` (4b53daf) | Narrower, by a documented rule: while a shard is cut off, it skips a member with no withdrawable cent but held gains. Two of the six failed seeds need that |
| The accept rate of an overloaded disk (5561376) | **Lower**, by 47% at five times the load, because the old bound exceeded the bandwidth. The 14 seeds reach 1.04 to 1.58 of the new maximum. The disk must now also be 98% busy |

## The final check of 0.3.0

The same model ran these checks. No failed run was repeated before a change.

| Command | Commit | Result |
|---|---|---|
| `./tidemark simulate`, 5,880 seeds from 18,000,000 and 18,100,000 | 8fc997c | 26 failed: 6 withdrawals that waited for another shard (4b53daf), and 20 of the disk's bound |
| `./tidemark simulate`, seeds 18,300,000 to 18,309,999 | 3322afe | **9,999 passed**, and 18306835 failed |
| The same seeds | 6ec57b7 | 8,000 passed, that one included. The time limit ended the other 2,000 without a result |
| `simulation/planted-bugs/run`, `replication/planted-bugs/run` | 3322afe | 50 of 50, and 9 of 9 caught |
| `model/run` | 3322afe | 74 checks, no unexpected result |
| `OverloadTest` with `-Doverload.seconds=30` | 3322afe | Passed |
| `check-promises 150 180427` | ed6b294 | Two tests failed: a thread logged behind the reason of a fatal stop. Passed at 67762b1, after 30d9da9 |
| `check-promises 150 SEED`: 18300026 and 18300028; with `nodes=3`, 18300025 and 18300027 | 3322afe | All passed: the scripted faults, and 152 random ones. No violation in 4.1 million checks of the verifier, with marks that move by up to 15% |

Seed 18306835 was an error of `RecoveryCheck`. After the daily limits were narrowed, it repeated a mark beyond the documented range of an
operator's mark, which was rightly refused. It now clamps that mark. **That change has had no second review.** The only change of the product
between 3322afe and 6ec57b7 is 8fb8117.

| Promises of the requirements and `docs/guarantees.md` | Checked under faults by |
|---|---|
| Margin within equity, reclaimed slices, durability, exactly once, position limits, usable deposits, withdrawals after the recall, order of events | The verifier or the audit on real processes, and the simulator |
| Formulas, one response, closes within the position, matching, nothing left frozen, the last cent and lot, the archive, cancels, kill switches, broken links, floods, backups | `check-promises` |
| Power loss, failed syncs, overload, settlement, held gains | The simulator and scripted tests |
| FIX, TLS, access control, stale feeds, a price move within 2 s | Scripted tests only |
| Revaluing 90,000 accounts within 2 s, and 300,000 orders/s | Benchmarks, which were no part of this check |
