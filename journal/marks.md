# Marks that one lot cannot set

## Problem

In 0.1.0 a contract's mark was its last trade. On real processes:

- A member with a loss of 1,000 traded one lot with itself at the old price, withdrew 900, and was left with a margin call of 800.
- One lot in an idle month put an unrelated member in a margin call and cancelled its order.
- A fall of the front month left the other months behind, so a calendar spread booked a loss that it did not have.
- With one link between an engine and a shard cut, the shard trusted its last marks without bound, and paid a withdrawal that
  left the member at -2,000.

The alternatives below were compared on paper, by looking for a counterexample. Only the chosen ones were built.

## The average

| Option | Outcome |
|---|---|
| Exponential average, each trade with its share of the minimum volume | Twenty single lots cover only 64% of a move (1 - 0.95^20), so a real move binds late |
| One level per product, and an offset per contract that an operator's mark sets | An operator marks one month at 93, trades return it to 100, and the level rises by 7: the other months end at 107. Marks and trades that cross in flight leave the offsets wrong all day |
| **The latest 20 lots, as moves from the settlement price; an operator's mark fills the window of its contract** | Exact after the minimum volume, and no error outlives it. The cost: a basis that changes during the day is not learned |

Moves are differences and not ratios, because prices may be zero or negative.

## Across engines

| Option | Outcome |
|---|---|
| One engine computes a product's marks | Its failure freezes the marks of contracts on healthy engines |
| Each engine adds its own correction to a shared level | Two engines that see the same fall at once count it twice |
| The engine with the most volume of the day leads | Independent of order and clocks, but wash trades buy the lead, and a real move on the other engine is then ignored |
| **Every shard and engine keeps the latest trades of all engines, ordered by a hybrid logical clock** | The window is a function of the set of trades, so repeats and delays do not matter. A shard moves the whole product in one entry |

A history does not order nearly simultaneous trades of two engines. The verifier computes a final mark only where that order
cannot matter, and otherwise needs a closing operator's mark.

## Withdrawals

Valuing each position at the day's worst mark charges a member for moves that preceded its position, and charges both legs of a
calendar spread. The shard instead keeps, per member and product, the distance of the profit from its lowest point.

A draft on paper forgave the loss of a fill if the mark followed it within 500 ms. That lets a member buy 20 lots far above the
market from a partner, move the mark with that very trade, and withdraw what secured the loss. So the loss of a fill counts. An
honest seller in a falling market pays for it: that amount is withdrawable only after the next operator's mark or settlement.

The first version of the confirmation required a new anchor in every held contract since the last confirmation. Marking two
months in turn could then confirm at the first, using the second's old anchor, and ignore the second. `LedgerPropertyTest` and
seed 13 of the simulator found it.

## Stale feeds

A heartbeat proves that a link works, not that its backlog is gone, and cannot tell a withdrawal that it has seen everything.
A probe's response does both, for twice the messages: 128 a second at 16 engines and 4 shards.

The adverse loss is a hold on the pool, not a lower equity. The member's figures, margin calls and the audit's recomputation
therefore stay as they are, and the rejection is `credit_unavailable`, which is the truth.

That hold missed fills that the shard had not seen. Withholding a fixed fraction of all funds would cover them, but makes part of
every deposit unusable. An exact report from each gateway needs counters on the order path. So the hold takes the least loan of each
second, which a sweep reduces to the frozen amount. Its cost: orders on healthy engines count as if they were on the stale one.

## Collusion in release 0.2.0

Two members of different groups who trade 20 lots move a mark anywhere within the daily limits, until the market trades again.
Meanwhile orders at that price count as near the mark. If the daily limits are wider than the margin, one of them can take a
loss beyond its funds, which the other collects at the settlement. [Held gains](held-gains.md) closed that gap, and [lead contracts](lead-contracts.md) replaced the average.

In the simulator, with a margin rate of 0.1, limits of 50 and 150, and a member with 1,000 whose partner sells at 130:

| Route | Equity once the market is back at 100 |
|---|---|
| The mark is moved to 130, and the member opens 7 lots there | -1,100 |
| The member is short 7 lots from 100, the mark is moved to 130, and it closes there | -1,100 |
| The mark is not moved, and the member buys 6 lots with a market order | -800 |

The partner cannot withdraw its gain before the settlement, whose dry run shows the deficit. Three remedies were compared on paper:

| Option | Outcome |
|---|---|
| An order also freezes its loss at the anchor, and the shard withholds that after the fill | Stops the first route only. Five of the six generated products have a margin rate of at most 7%, so a real 7% move would raise freezes too |
| The same for closes | A member in a margin call could not leave after a real move, until an operator's mark |
| The engine matches only within one lot margin of the anchor | Stops all three, and halts a real move of that size until an operator's mark |
