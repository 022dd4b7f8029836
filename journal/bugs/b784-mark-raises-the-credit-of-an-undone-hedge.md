# B784: a mark raises the credit of a hedge that is already undone (open)

Seed 41000398 failed the funds check 8.1 s after a mark. One gateway was cut off from the shard, had lost its lease, and was not fenced yet. The shard had collected about 112,600 and lent that gateway 26,772,
against a true requirement of 151,705. So its pool had about 12,400 too much. No order took it in that run.

The cause is inferred from those figures. The shard grants the hedge credit of the *confirmed* positions at the current marks. Fills that the gateway could not confirm had undone a part of that hedge,
and the reserve that covers them was sized at earlier marks.

No fix was tried. `HedgeCredits.computeUsedReserve` knows the amount, so the shard could hold what a gateway's used reserves exceed its loan and withheld credit by.
