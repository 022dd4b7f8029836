# Review of the tests that had become weaker, or were unreviewed

A model that wrote none of these changes read each diff. A planted bug is a temporary edit of the product that the test must catch. Rows without one rest on reading alone.
`AllocationPolicyTest` and `CloseCalculatorTest` are in the second review, below.

## Strictness restored

| Check | What was lost | Now | Shown by |
|---|---|---|---|
| The audit's `TrackedOrder` | Any replace could turn a close into an opening order | With a history, only an order that was sent as `auto`. The logs' events do not show that, so the simulator still lacks this check | `HistoryCheckerTest`, which failed before |
| The audit's `CloseFunding` | A large portfolio's close could freeze any amount up to the uncapped bound | The exact increase or the exact estimate, with a narrow range only under price protection. The old test's estimate had no cap, so it could not simply return | A gateway that ignores the cap, which the range allowed, fails `CloseEstimateAuditTest`. An audit of real processes with 9,504 closes passes |
| The verifier's `frozen` | An opening order allowed a range in any account that had ever held both sides | Only while it holds both. The lower end was always exact | `VerifierTest`, which failed before |
| `ProgressCheck`, held gains (4b53daf) | It skipped withdrawals even on the first day, when no gain can be held | Only after a settlement | 100 new seeds pass. No planted bug |
| `incomplete-snapshot.patch`, `trust-own-record.patch` | They no longer applied | Updated | Caught at seed 4, and by `RaftExclusionTest` |
| `replace-without-engine-lots.patch` | It no longer applied | Updated | It applies, and was not run |

Two relaxations stay, because events do not show an opening order's part of the reserve (B80). `CloseFunding` skips a close whose account has such a part.
The verifier accepts a range for a hedged account with a live opening order. That range was too narrow for months of unequal margins, where any calendar charge can need a reserve, and now covers them.

## As strict, or the old test was wrong

| Test | Verdict | Planted bug |
|---|---|---|
| `FairPricePropertyTest` | Strict again since 432dfddf: no operator repairs a wrong mark | A withdrawal ignores the implied price: seed 23 fails. Seeds 1 to 8 do not |
| `RecoveryCheck` (6ec57b71) | The old check was wrong: it sent a mark outside the documented range. The last cent stays exact. Since f3a80ebc it also requires the events of an expiry | |
| The overloaded disk's bound | The old bound was wrong. At five times the load, 525,000 bytes/s carry 598 traded orders/s beside the rejections, and it demanded 1,023. Runs with many resting orders have slack, which only the required 98% utilization limits | |
| `IncompleteHistoryTest` | The old test was wrong: a client that timed out writes the same history. The verifier still fails any unanswered request, and `replay` exits with 1 | |
| `LostGroupTest` | The old test required B22: a completed replacement of a token that a gateway lacks. Its assertion on the order is unchanged | Orders in an unconfirmed epoch, and a replacement that skips a fenced gateway: each test fails at its assertion |
| `ProgressCheck`, tokens | As strict for all other commands. A replaced token must still apply at every connected group | Every command waits for a lost gateway: seed 1 fails |
| The recovery model | `without-record-declaration` tested a record that no longer exists. `without-confirm-active-record` has no counterexample in the new protocol, and scripted tests keep its rule for disks of 0.3.0 | `trust-one-stopped-disk.patch`: five cases of `RaftExclusionTest` fail |
| `AdmissionControlTest` | As strict. Its setting went from 100 to 25 and back with the setting's meaning, and the rest adds cases | A window that ignores the commit latency: three tests fail |
| `LeaderPlacementTest`, `WarmUpTest` | Only new tests and an extracted helper | |
| `FileDiskTest` | Only a constructor's arguments | |

## Second review, at ca263ee5

A model that wrote none of these changes read each diff since 1ded96dc, and for the first two tests since 0.3.0. Only the rows that say so were run.

| Test | Verdict |
|---|---|
| `CloseCalculatorTest` | Stricter in what matters: the reserve may no longer be too low, and is exact for two closes. It had lost its upper bound, and tried partial fills only to excuse a high result. Both are restored, the second for up to 5,000 combinations, and it passes. 35 of 5,000 results exceed the worst fills that it tries; the limit is still 50. Its closed form of 720 is tighter than the former 1,260 |
| `AllocationPolicyTest` | Every assertion of 0.3.0 is unchanged, but one is expected to fail (B102). The test over 30 seeds that stands in for it is **weaker**: it allows 90 false rejects and 16 unexplained ones, where 0.3.0 had 64 and 9. The bounds of 3 and 1, which were 0 in 0.2.0, and the three cases with roomy limits remain |
| `CloseFundingTest.pipelinedReplaces...` | **Weaker.** Its new deposit hides a replace that passed before and is now refused, as a run confirmed. That is [B305](bugs/b305-reduced-close-needs-funds.md), and `ReducedCloseFundingTest` has the former expectation. The assertion on the second replace is as strict |
| `CloseFundingTest.marginOfAHedgeIsWithheld...` | As strict: the withdrawal may be refused sooner, but the cash and its final reason are exact |
| `SkewedHedgeTest` | As strict. The wait only precedes the case, which still requires first the bound and then the exact amount |
| `OpeningReserveTest` | Stricter: exact amounts replace a lower bound. The order that the loose bound covered needs no reserve, and a new case has one that does |
| `CloseBoundsPropertyTest` | Stricter: no slack, three times the seeds, and closes with losses |
| `DelayedChannelPropertyTest` | Its new tolerance is the documented tenth of a closed lot's margin. It also withdraws spare funds before fills, which is stricter |
| `GatewayFixture`, `EscrowPeers` | The final assertions are unchanged. They no longer show that a request ends without a response of the shard, which is the new rule. The engine responds to a request for marks at once, so only the simulator covers that delay |
| `SimulatedOrderEndTest` | It waits 800 ms instead of 200, because a top-up now waits for another route. The events are unchanged |
| `MarkCalculatorTest.tradesOfThePreviousRelease...` | The old test never passed. The new one has exact marks at four groups, but asks for **less**: groups disagree until the engines have resent their trades |
| `MarkStabilityTest` | Stricter. A basis now needs 20 lots, the test asserts that it has one, and exact marks replace an upper bound |
| `PlainMarks` | It restates the new rules and still compares exactly. It was written with them, so it shows no error in the rules |
| `MemoryBudgetTest` | The old test never passed, and counted memory off the heap. The new one includes its heap size. It checks the arithmetic with the same assumed sizes, and measures nothing |
| `CancelWithoutMajorityTest`, `FixResentRequestTest` | Stricter: a real client and a cancel; the exact list of accepted orders |
| `OverloadTest`, the tests of stale feeds and of gains | Only `@ExpectedToFail` was removed; for the last two according to their authors |
| `MemberClientTest` | No test of 1ded96dc changed. One new test now cancels an unsent order instead of a sent one, with the same assertions. The former input has a test of its own, because that cancel now passes the waiting orders |
