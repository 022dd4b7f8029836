# B102: the fixes of 0.4.0 add false rejects (open)

- **Found by** `AllocationPolicyTest` and the full-size benchmark.
- **How it shows.** Two cases of that test fail with their bounds of 0.3.0: the hedged drain has 1 false reject instead of 0, and short-lived quotes have 3, of which only 2 are blocked
  replaces. At full size, commit 0fab465 had 5.6, 5.6 and 4,255 false rejects in 100,000, where 0.3.0 had 1.4, 0.15 and 0.20 (docs/performance.md). In the first two runs,
  the benchmark's `rejects` was only 30 and 39, against 337 and 333 false rejects, so most are of another kind.
- **Cause.** Partly traced; see below. The test first failed with [B2's fix](b02-reserve-lent-before-fill.md), which holds credit for one more commit. B80's reserve for opening orders adds most of the gateway's new CPU time.
- **What was tried.** Both cases were first rewritten to judge several seeds, since any new message redraws a single one. A tester, a model, found that less strict. The original cases are back, and
  are expected to fail. The case with 30 seeds stays beside them.
- **An earlier run**, at ef000d0 with seed 301, had a p99 of 67, 12 and 27 ms against 15, 28 and 19 for 0.3.0, with 1 to 4 cores stolen. Its first run missed the benchmark's limits; the other two counted.
  That suggests that the steady rise came after that commit, which had B2's fix but not B80's.

## One cause: the wait of B30's fix

At 1ded96d, three runs at full size had 5.4, 2.2 and 18 false rejects in 100,000. Nearly all were market makers' replaces that a cancel overtook in the first second. The simulated run showed that those
accounts never missed their funds: the replaces waited behind a [conversion](b30-refused-conversion.md), and held up their queues. My first guesses, a slow shard and over-sized estimates, were wrong for those.
With that wait simply removed, the first second had 0 to 8 such rejections instead of about 130 to 1,300. Two of those three runs overloaded later, one of them with 4.7 cores stolen.

B30's second fix removes the wait safely. With it and the other fixes up to df911ab, three runs had 2.6, 4.8 and 2.0, against 2.2, 0.23 and 1.2 for 0.3.0.
In between, at a802498, two of three runs overloaded (B181), and the audit of all three ended with an exception whose message was not kept. The audits at df911ab pass.

The hedged drain passes again with its original bound, but it already did before that fix, so that may be chance. The case with short-lived quotes is still expected to fail, and fails without the wait too.
A shard's entries still take about three times as long to apply as in 0.3.0, and a correction pass twice as long.

## After the second fix of B181

A profile at full size showed that the shard takes about the CPU time of 0.3.0, in fewer entries. The overloads were [B181](b181-slower-maker-gateways.md).
The 30 seeds of short-lived quotes have 65 false rejects, 52 of them blocked replaces, against 64 and 55 for 0.3.0. So in simulated time the difference is within what a new message redraws, although the one seed of the original case still fails.
What is left at full size comes from CPU time, above all in the first second. docs/performance.md has the figures.
One run of 60 s had 117 false rejects in 100,000. My guess that some cost grows during a run was probably wrong: in a profile, a shard's CPU time grew only by 9%, while the gateways took 35 to 50% more than in 0.3.0, mostly for reserves.
In runs of 60 s, 0.3.0 misses the limit too, by less. Nothing was tuned.

## Release 0.5.0

[Missed slices](../missed-slices.md#false-rejects) has the classes and the options. The case with short-lived quotes is still expected to fail: it allows 1 false reject in each of five seeds, and the mean is about 2.3.
Nearly all are replaces that wait behind a parked order in their contract. Thirteen settings of the constants gave 13 to 49 in ten seeds, against 25, and letting new orders overtake gave 14.
