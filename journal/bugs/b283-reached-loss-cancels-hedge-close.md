# B283: a loss that the mark had reached cancelled the close of a hedge

**Found by** a tester, a model, by reading. We reproduced it in the simulator, and ran no script on real processes.

**Symptom.** A member was long 100 lots of one month and short 50 of another, and rested a sell of 50 at 90. That month fell from 100 to 90. The close was cancelled with `insufficient_funds`, although it
lost nothing more and lowered the requirement from 4,000 to 500. A lower margin rate after such a fall did the same without a hedge.

**Cause.** The reserve counted the loss as of the entry, which the equity then had too. The fix of [B211](b211-lower-mark-cancels-close.md) covered only a lower lot margin.

**Fix.** When the ledger denies a reserve's claim, the gateway first limits each close's unfrozen loss to its loss at the current mark (`OrderLifecycle.lowerUnfrozenLosses`). A new close at that price would count no more.
Doing that at every mark would visit all closes, and would drop the protection for a mark that returns.

**Tests.** In `CloseFundingTest`: `lossThatTheMarkHasReachedCancelsNoCloseOfAHedge` and `lowerMarginRateCountsNoLossThatTheMarkHasReached`.

**Limits.** A member with the funds keeps the larger reserve, as it keeps a frozen loss. **Cost.** One pass over the account's orders for each such denial.
