# B302: the audit reported a deposit as usable although an order that needed it got `credit_unavailable`

**Found by** a tester, a model, who compared the audit with the verifier.

**Cause.** The audit counted that reject as false, but only `insufficient_funds` and `margin_call` against the deposit. That was deliberate: a gateway that is cut off
responds `credit_unavailable`, and the promise does not cover it. The audit then printed `ok` for a promise that it could not judge.

**Fix.** The check is `skipped`, with a note that names the order. Failing would fail a correct cluster after a partition, which a history does not show. The verifier
has `--outage` for that, and fails without it.

**Test.** `AuditVerdictTest.depositIsNotReportedAsUsableIfAnOrderThatNeedsItGetsCreditUnavailable` failed without the fix. There is no cost.
