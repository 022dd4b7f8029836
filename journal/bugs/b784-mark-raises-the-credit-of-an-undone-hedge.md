# B784: a mark raises the credit of a hedge that is already undone

**Problem.** Seed 41000398 of `HedgeRun` failed the funds check 8.1 s after a mark, while one gateway was cut off from the shard. The shard grants the hedge credit of the *confirmed* positions at its
current marks. Fills that the gateway could not confirm had undone a part of that hedge, and the reserve that covered them was sized at earlier marks.

`UndoneHedgeTest` proved that cause with a wrong accept in four situations: a higher mark or margin rate after the fill, a fill after a higher rate, and a fill that the gateway lacks.
A lower calendar charge was already safe, because `TermsCredits` holds what it frees.

**Rule.** The shard blocks the credit that an account's unconfirmed fills have removed, less the margin that it has retained from them (`RemovedCreditHolds`). The hold starts with the member's next
revaluation, which computes that amount anyway, or 1.2 s after the fill. It does not depend on why the confirmation is missing, or on what has changed.

**Cost.** The hold counts that credit twice, because the gateway's loan still has the reserve. Without a fault it covers at most 50 ms of an account's fills, until their confirmation, and claims that need it wait.
While no mark or term has ever changed, the reserve is exact and there is no hold.

| Rejected on paper | Why |
|---|---|
| Hold what the used reserves exceed the gateway's loan by | The loan also funds that gateway's resting orders |
| Hold only the rise since the previous revaluation | The fill can follow the change, and the reserve can be sized at a mark that the shard never used |
| Grant the lower of the old and the new credit | One hedge's rise can hide behind another's fall |
| Start the hold when the gateway is unresponsive | It misses a gateway that lacks a fill, and a slow channel |
