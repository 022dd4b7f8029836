# An order id repeated within a trading day (B630)

A settlement records each account's highest order id, and the ids may start again while no higher one has been accepted. That id could be of an
undecided order, which its engine then rejected. The next day's ids below it looked like those of the earlier day, so each could be accepted again once its order had ended.

| Option | Verdict |
|---|---|
| Record only accepted ids | An undecided order that is accepted after the settlement would prevent the restart for a whole day |
| Clear the record at the day's first new order | A rejection by a position limit would prevent the restart |
| Lower the record when an undecided order is rejected | Chosen |
