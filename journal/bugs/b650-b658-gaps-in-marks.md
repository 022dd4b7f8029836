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

## An idle lead (B658)

Only the lead moves idle months, so a fall that only another month showed was in no other range. Release 0.4.0 changed the lead by itself.

Now a month's evidence that contradicts its mark, plus its provisional spread, is converted into a move of the lead and limited by the lead's evidence.
Every other month's range gets the prices that this move would give it. No mark moves, and no state is added. `IdleLeadTest` has the cases.

- The rule was first rejected for its cost, which remains: 20 lots in the thinnest month limit the withdrawals of every holder of a product whose lead has neither a trade in the last second nor a quote.
  Five cases of `UnconfirmedGainsTest` withhold 100 or 200 more. Paying out a loss is worse, and `desk confirm-marks` releases the amount.
- Extending the ranges at each report of the lead, by the provisional spreads, would undo a confirmation at the next poll, and would miss a fall that partners reverse within 1 s.
- Orders and margin calls still use the idle months' old marks until an operator runs `desk lead`.
