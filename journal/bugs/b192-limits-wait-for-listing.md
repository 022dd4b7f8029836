# B192: the limits of a pending contract held back those of its product

**Found by** a tester, a model, who read the code. A test reproduced it.

**How it showed.** With an engine stopped, a listing was pending, and new limits of that contract waited for it. Later limits of another month then reached no gateway.

**Cause.** Each group numbered a product's changes of limits itself, so all had to arrive in one order.

**Fix.** Shard 0 puts the number in the `ReferenceChange`. Only changes of the same contract keep their order.

**Test.** `MarkStabilityTest.limitsOvertakeThoseOfAContractWhoseListingIsPending`.

**Cost.** If one command widens the limits of a pending contract and of a listed one, a later change can overtake it. Until the first arrives, groups can then stop the listed contract's mark at different limits.
