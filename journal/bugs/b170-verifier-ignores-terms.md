# B170: the verifier passed events with the wrong terms

**Found by** a tester, a model, who edited one field of a real history at a time (the script `verifier_passes_wrong_events`).

**Symptom.** It passed a fill or a cancel with another side, contract or effect than its order, an `ioc` order that was accepted for the day, and a withdrawal that was acknowledged with another amount.

**Cause.** It took those values from the request or the acceptance, and never read them in the later row.

**Fix.** It compares them. It still does not judge `max_order_quantity`, `withdrawable`, or the `amount` of a cancel, which depend on settings and marks that a history lacks.

**Tests.** `VerifierTest.eventWithOtherTermsThanItsOrderIsFound` and the two cases after it failed without the fix.
