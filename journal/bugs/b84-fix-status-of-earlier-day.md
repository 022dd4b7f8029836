# B84: a FIX status request reported yesterday's fill for today's rejected order

Found by a tester, a model, with the script `connectors/status_request_gets_previous_day_order`.

An order that the acceptor itself rejects was not recorded, so its id still named the order of an earlier day, for status requests and cancels alike.

Such a reject is now recorded if its id has an earlier use, and an earlier day's order is reported only if the request has its contract and side.
`FixOrderEntryTest.statusRequestDoesNotMistakeAnOrderOfAnEarlierDayForTodays` failed before. The script passes.

The cost: such an id counts as used for the day. If today's order never arrived and has the same contract and side, the request cannot be told from one for the earlier order, and gets its status and `OrderID`.
