# B260: the audit failed a correct reject of an opening order that undoes a spread

**Found by** a tester, a model, with the script `audit_ignores_opening_reserve`.

**How it showed.** An order's own freeze fitted, but not what it adds to its account's reserve. The audit counted the reject as false, and after a deposit it exited with 1.

**Cause.** The fix of B80 made opening orders part of the reserve. The audit's ideal exchange followed for accepted orders, but `RejectReview` added the reserve only for a rejected close.

**Fix.** It adds it for every order, which removes a branch.

**Test.** `FalseRejectCounterTest.openingOrderThatUndoesASpreadNeedsItsReserve` failed without the fix. It also requires that the reject of a smaller order, which fits, stays false.

**Cost.** The audit uses the gateway's bound, so it does not count a reject that only the bound's slack causes.
