# Gaps in the marks from one writer (B650, B652 to B656, B658)

In each case but B656, a member that was long 50 lots could withdraw a loss of 5,000. `MarkDelayTest` and `NegativeLimitsTest` have them, each with a control.

| Id | Problem | Remedy |
|---|---|---|
| B650 | A provisional spread replaced all of a move of the lead. The month's value stayed, so its range lacked the price that the lead implied | Each change of a spread adds that price |
| B652 | A `SetMark`, delayed between its engine and the owner, overwrote a later command that had completed | Commands' marks are numbered. A forwarded mark carries the latest number that its engine had, and the owner drops it if it has a higher one |
| B653 | The same mark confirmed a fall that the lead made during the delay | The range gets the lead's moves since the previous poll, as a late report does |
| B654 | The owner's request to discard evidence arrived after the command had completed, and discarded later trades and orders. The mark then stayed wrong | The engine discards at the first arrival of a number, from shard 0 or the owner. A report counts if it has the owner's number |
| B655 | A late report kept only 39 lots, so 40 collusive lots hid a fall | It also has the extremes that a block of one mark volume has reached |
| B656 | Limits that became negative during the day kept the ratio: 20 and 40 became -10 and -20, not -10 and 10 | A change of the sign measures the spreads again |

Rejected:

- Answering a `SetMark` only when the owner has it. The late mark would still have been applied and confirmed.
- Adding the lead's move during the delay to the forwarded mark. The mark may follow that move, which would then count twice. So the mark of B653 stays 100 until its own evidence or an operator moves it.
- Taking the median after each trade for B655. That is not constant time. Blocks are sure to show a price only if 39 consecutive lots reach it.

B658 is open, and follows from the rule that only the lead moves idle months. `FairPricePropertyTest` fails at seed 6 unless the market's month is designated.
Each month's provisional spread could extend the other months' ranges, but then 20 lots in the thinnest month would hold back the withdrawals of every holder of a product whose lead is briefly idle.
