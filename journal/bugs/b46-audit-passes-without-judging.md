# B46: the audit passed without judging rejects and deposits

**Found by** a tester, a model, with the scripts `stress/audit_counts_relayed_marks_twice` and `stress/replay_misses_late_shortfall_cancels`.
The audit noted that a complete history lacked something, skipped two checks, and printed `Audit passed`. The last five rows come from reading every `catch` and
every skipped check of the audit and the verifier.

| Cause | Fix | Test |
|---|---|---|
| An engine relays the anchors of other engines' contracts, and each copy counted as a mark | Only the contract's own engine counts | `AuditVerdictTest.markThatAnotherEngineRelaysCountsOnce` |
| `replay` ended after 150 ms of quiet, but a large shard finds a shortfall up to 1 s after the trade | Each round of `Quiescence` also waits for current figures and for the shards' channels | `ReplayEndTest` |
| An overflow or a broken invariant in the false-reject counter became a note | With a complete history the audit fails | `failureOfTheFalseRejectCounterIsNoPass` |
| A refused mark in the history stood in for a mark that it lacked | Only valid marks count | `refusedMarkDoesNotStandInForOneThatTheHistoryLacks` |
| The verifier skipped all events of an account that its files lacked, or had in quotes, and passed | It exits with 2 | `VerifierTest.inputThatWouldEscapeTheChecksIsRefused` |
| The verifier ignored a limit with an unknown scope, owner or product | It exits with 2 | The same |
| A damaged snapshot was skipped without a note | A note | `LogAuditTest.damagedSnapshotIsNoted` |

The note on an incomplete history now names the cause, with both counts. Both scripts pass.

**Cost.** A replay ends up to one correction interval later in each round. Its wait is still limited to 5 s, so other clients' traffic or an unavailable group
can end it early; the audit then prints the counts.

**Left as it is.** A history that really lacks something passes with `skipped` and a note, since the other checks hold. A failure of the counter on such a
history is ignored, because its result would be discarded.
