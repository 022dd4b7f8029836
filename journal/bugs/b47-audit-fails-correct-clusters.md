# B47: the audit and the verifier failed correct clusters

**Found by** a tester, a model, with the scripts `operator/audit_fails_after_replay_timeout`, `operator/audit_fails_after_upgrade_with_parked_order` and
`operator/verifier_misreads_limit_scope`. The last two rows come from reading the code around them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "The history has no answer" for a withdrawal that was applied after `replay --timeout` | The check ignored that the client had gone | `ClientPresence`: the answer is required only if the client sent a request just before the result, and received something after it | `IncompleteHistoryTest` |
| "Only -10 weighted lots of what was lent is left" after an upgrade | `HolderBalances` ignored a return that was due and not yet sent. A full channel causes the same, with or without a snapshot | Such a return counts as held | `ClusterCheckerTest.returnThatIsHeldBackStillCountsAsHeld` |
| The verifier ignored a limit with the scope `Member` | It kept the text as typed | Scopes and headers in any letter case, padded fields, blank rows and a byte order mark | `VerifierTest.limitOverrideAppliesInAnySpelling` |
| Rejects were judged by the opening rules after an operator had changed a rate and changed it back | Only the final reference data was compared | It is compared after every change | `AuditVerdictTest.marginRateThatWasRaisedAndRestoredIsAnOperatorChange` |
| The verifier refused a history with a mark of an unknown contract, and applied one off the tick | It took every sent mark for accepted | It ignores those that an engine refuses | `VerifierTest.markOfAnUnknownContractHasNoEffect` |

The three scripts pass.

**A changed test.** `detectsAMissingAcknowledgementOfADeposit` used a history that ends with the deposit's request. A client that timed out, or whose cluster was killed,
writes exactly that history, so the test encoded the wrong rule. Its history now has a later response.

**Dropped.** Requiring the answer whenever the history continues: in a merged history the later rows can be those of another replay.

**Cost.** A lost acknowledgement at the very end of a history, or during a pause of its tape, is a note instead of a violation. `replay` still exits with 1 for it.
