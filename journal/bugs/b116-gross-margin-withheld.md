# B116: after any fence, one lot withheld an account's gross margin

**Found by** a tester, a model, in the fix of [B13](b13-unreported-hedge.md).

**Cause.** The shard regarded the gateway's positions as unknown until the account's first acknowledgement of a new epoch.

**Fix.** It does so only if they still differ when the new epoch's first fill arrives.

**Test.** `CloseFundingTest.earlierFenceWithholdsNoMoreThanAFillCanFree`. **Cost.** None.
