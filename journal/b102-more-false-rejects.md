# B102: the fixes of 0.4.0 add false rejects (open)

- **Found by** `AllocationPolicyTest` and the full-size benchmark.
- **How it shows.** Two cases of that test fail with their bounds of 0.3.0: the hedged drain has 1 false reject instead of 0, and short-lived quotes have 3, of which only 2 are blocked
  replaces. At full size, commit 0fab465 had 5.6, 5.6 and 4,255 false rejects in 100,000, where 0.3.0 had 1.4, 0.15 and 0.20 (docs/performance.md). In the first two runs,
  the benchmark's `rejects` was only 30 and 39, against 337 and 333 false rejects, so most are of another kind.
- **Cause.** Not traced. The test first failed with [B2's fix](b02-reserve-lent-before-fill.md), which holds credit for one more commit. B80's reserve for opening orders adds most of the gateway's new CPU time.
- **What was tried.** Both cases were first rewritten to judge several seeds, since any new message redraws a single one. A tester, a model, found that less strict. The original cases are back, and
  are expected to fail. The case with 30 seeds stays beside them.
- **An earlier run**, at ef000d0 with seed 301, had a p99 of 67, 12 and 27 ms against 15, 28 and 19 for 0.3.0, with 1 to 4 cores stolen. Its first run missed the benchmark's limits; the other two counted.
  That suggests that the steady rise came after that commit, which had B2's fix but not B80's.
