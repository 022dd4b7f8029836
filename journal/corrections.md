# Corrections

## Problem

After a 7% move, 90,000 accounts must be recomputed within 100 ms and 900,000 within 1 s, while fills arrive and grants
continue. The arithmetic is small: 23 ms for the largest of 4 shards in the quietest run. The expensive part is that each
slice of work is a log entry, and a commit can take 10 ms on a shared disk.

## Options compared on paper

| Option | Why not |
|---|---|
| One entry for the whole pass | Holds grants back for 23 ms or more, and for over 200 ms at 900,000 accounts, beyond the park timeout |
| Compute on another thread and log the result | Needs a copy of the positions, a replay of the fills since, and a thread in a deterministic state machine |
| Update the member's total account by account | A half-finished pass has the losses of the long accounts without the gains of the short ones: a wrong margin call |
| Sum on the side, and switch each member at once | Chosen |

The shard stores nothing per account but positions. A fill computes the account's requirement before and after. Profit is
linear in the marks, so it is kept per member, from the member's net lots per contract.

## Slice size

`benchmarks/run correction --commit-ms N --moves 4`, 90,000 accounts, three alternating runs of each version on a shared
32-core machine at a load average of 42 to 93. Commits are added as a constant, not run.

| Slices | Commit | Pass | Longest entry, first move | Longest entry, later moves |
|---|---|---|---|---|
| Fixed, 80,000 positions (1cd83a4) | 10 ms | 86 to 100 ms | 9.8 to 11.1 ms | 7.7 to 11.5 ms |
| Sized by the commit time (75cffce) | 10 ms | 81 to 98 ms | 8.6 to 10.7 ms | 6.6 to 8.9 ms |
| Fixed | 1 ms | 37 to 58 ms | 8.0 to 11.2 ms | 7.1 to 8.9 ms |
| Sized by the commit time | 1 ms | 55 to 64 ms | 8.6 to 9.2 ms | 1.5 to 3.6 ms |

At 10 ms both versions use the same slices, so their difference is noise. At 1 ms, sizing by the commit time cuts the
longest entry about fourfold and lengthens the pass by 20 ms. It was kept, because a grant waits for the entry while the
pass is well inside its target. A shard that has never needed two slices has no measurement and uses the largest.

The first version of the benchmark reported 157 ms and 2.8 s for the first move. It sent no fill before that move, so the
fill path was cold, and the load average was 180. It now trades for 2 s first; the code of the pass itself stays cold.

One run on real processes (`price-move`, 90,000 accounts, 6 gateways, 4 engines, 4 shards, 50,000 orders/s, same busy
machine) showed a `correction_delay_microseconds` of 127 ms at the slowest gateway.

## Stale marks

A periodic pass leaves a member's marks up to 1 s old. That is harmless for recalls, but not for what cannot be undone:

- A purchase above the old mark looks like a loss. The shard therefore takes a fill's price as the mark, and revalues the
  member before it starts a margin call, cancels for a shortfall or pays a withdrawal.
- One market move arrives from many engines, and a hedged member is short until the last mark. Cancels wait 50 ms. The margin
  call does not wait, since it only rejects orders and ends by itself.

## Overflow

Lots opened at price 0 need no margin, so no check at the gateway bounds a position's later value. A shard cannot refuse a
fill or a mark, and an exception would stop all three replicas at the same entry for good. Member totals are therefore
128-bit sums, and only the published figures saturate. An account whose gross margin exceeds 64 bits counts as needing the
maximum. `ExtremeValueTest` drives the whole simulated cluster with the largest quantities, lot values, marks, rates, transfers
and settlements; 60 seeds of 300 requests stopped no group, and four of them run in the build.

## Do the tests notice?

Eleven faults were planted in the ledger, one at a time, and its tests caught nine. Paying a withdrawal without the final
revaluation went unnoticed, and has a test now. The other renews the lease of a gateway whose channel is unresponsive; in
the tests' partitions such a gateway also stops asking, so the rule is not exercised.

## On 204 processes

With ledger entries every 7 ms, one run took 145 ms to recompute, 269 ms to the slowest gateway, and doubled the accept p99
of that second. After three changes, measured only together, the next took 83 and 171 ms, at 0.84 times the usual p99:

- The marks of 16 engines arrive in several entries. A member that was being summed at the first of them was finished, and
  then summed again. Within 50 ms of the first mark it now starts over.
- The portfolio loop gets the optimizing compiler, which the other code of a crowded host does without.
- The warm-up has a price move, so that no node first runs the code of a margin call during a real one.
