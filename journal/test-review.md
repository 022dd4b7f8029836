# Review of the tests that had become weaker, or were unreviewed

A model that wrote none of these changes read each diff. A planted bug is a temporary edit of the product that the test must catch. Rows without one rest on reading alone.
`AllocationPolicyTest` and `CloseCalculatorTest` were being changed, and are not covered.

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
