# Withdrawals at the worst profit, and shards without marks (B333, B334, B502, B651, B657)

## Problem

Up to release 0.4.0 every shard computed the marks, and a withdrawal omitted the profit above its lowest point. That point depends on the order of
fills and prices, which come from different engines. Nine classes (1,300 lines) estimated the order from hybrid clocks, probes and missed ranges,
and B333 and B334 were the next two gaps: a small move early in a partition, and a clock that jumps before a delayed mark. `UnconfirmedGains.applyValuation`
was also 47% of a correction pass.

B502 is separate. The hold of a stale feed covered a short's loss at the upper limit, but not its higher margin there.

## Options for withdrawals

| Option | Result |
|---|---|
| The lowest profit so far, with more corrections | Needs the order of messages |
| Open positions at their worst mark | A sale to a partner at a false price escapes |
| Each contract at its low without the sales, or at its high without the purchases | Chosen. It is the least profit of any subset of the fills at any price of the range, so no order matters |

`WorstProfitTest` compares the result with an enumeration of all subsets. A shard keeps six numbers per member and traded contract. A confirmation only
increments the contract's counter, which makes older totals lapse, so neither a fill nor a confirmation loops over anything. A pass does no work for withdrawals.

The rule withholds more. From `UnconfirmedGainsTest`, after a fall from 100 to 90 that reverses, with a multiplier of 10:

| Member | Withheld in 0.4.0 | Now |
|---|---|---|
| Holds 2 lots throughout | 200 | 200 |
| Also buys 10 lots after the reversal | 200 | 1,200 |
| Holds a spread of 2 lots | 0 | 200 |
| Holds 2 lots, and bought and sold 60 before the fall | At most 1,600 | 6,200 |

`desk confirm-marks` exists for that reason: an operator can end the range on all engines without choosing a price.

## What went wrong on the way

- **Confirmations through the owner.** The first interface had the owner ask each engine to confirm. In the situation of B334, the channel between them is
  delayed, and the confirmation covers a collusive close that followed the mark, even after the command has completed. Shard 0 now sends the command to the
  owner and to each contract's engine, and awaits all of them. The price is that a product's mark stays `in_progress` while one of its engines is down, although it is in force.
- **False margin calls.** Engines used to send a large move together with its fills. Now a fill precedes its price set by up to one poll, and is a loss until then
  (`SlicedCorrectionTest` showed a call of 4,500). A call therefore waits for polls that followed the member's last fill. Waiting behind every fill delayed
  the calls of steps at the mark, and changed a reject reason in three tests, so only a fill at a worse price than the mark counts.
- **One probe instead of two.** The response to a price probe follows the engine's fills, so `FeedProbe` went. Withdrawals, shortfalls and denials then waited
  up to 100 ms for a periodic poll, until a shard's probe could start an early one.
- **A hold that missed wider limits.** Holds were refreshed only while an engine was stale, and not when only a contract's polls were. A test of a partition between two engines shows it.
- **A settlement at stale marks (B651).** Shard 0 could reach every engine while the lead's engine could not reach the owner, and settled at the old mark.
  The probe now also waits for polls of each contract without a price, and the command is rejected after 3 s.
- **An overstated promise (B657).** Collusive fills add no profit, but the requirement counts at the marks. Partners who move a short's mark from 100 to 80 free a fifth of its margin. See below.
- **Channels that are never empty.** Polls and delayed acknowledgements both have a period of 100 ms, so a polling engine had an empty backlog in under 1% of 2,600 samples.
  `RandomFaultTest` timed out waiting for that, and the end of a replay and `cluster start` used the same signal. A shorter delay of acknowledgements would only have made an empty backlog more likely.
  A node's status now has the age of its oldest unacknowledged message, so a caller waits exactly for what was sent before it began.

## The hold (B502)

Each stale lot adds the rise of its margin at the adverse limit, and so does the credit that may have filled there. A fall of the margin is not credited.
In a product with both sides it counts as a rise, because it offsets that much less of the other leg. Counting every change would have been simpler, but
adds the margin rate to the hold of every plain long.

Only contracts whose own fills or prices are stale are held. Before, one silent engine held its products on all engines.

## The margin (B657)

A withdrawal now also leaves the rise of the margin at the adverse end of each contract's range. That is the hold's formula with the range instead of the limits, so both use `AdverseMargins`.
It reads only positions and ranges, so a fill costs nothing more and the snapshot is the same.

- Counting the rise as a further loss would let a confirmed gain absorb it, because a net gain does not count anyway. It is subtracted after that cap.
- The highest margin of the range for every lot breaks the manual's example: long 4 at a mark of 90 would give 200 instead of 240.
  So a long with a confirmed, unsettled gain can still withdraw the margin that a false low mark frees. That gain covers it at the true price.
- Hedges pay for the simple bound: four cases of `UnconfirmedGainsTest` withhold 10 to 30 more, although both legs fell together.

## Cost

`benchmarks/run state-machines --seconds 2 --rounds 2`, once for each version, for one replica of all shards. The load average was 44 to 55 on 32 cores, so the times show nothing.

| Per order | 0.4.0 | Now |
|---|---|---|
| CPU time | 1,076 and 2,209 ns | 965 and 1,123 ns |
| Allocated bytes | 141 | 54 |
| Log bytes | 13 | 7 |
| Snapshots, in all | 7.2 MB | 4.7 MB |

A periodic pass now starts with slices of 3,200 positions instead of 16,000, which is about 0.2 ms by the earlier measurement in [corrections](corrections.md).
A fixed small slice would make a large shard's pass overdue, and so urgent, whenever commits take a few milliseconds. The slices therefore grow every 50 ms.
The effect on latency has not been measured.

## Upgrade

A shard's own marks serve until the owners' first price sets, and all feeds are stale until then. Each member's unconfirmed profit is stored as one amount, which only
the settlement releases. Trades and ranges of the old feed that are in transit are ignored, so a move that a cut-off shard missed, and that reversed before the upgrade, is not withheld.
