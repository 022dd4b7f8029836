# B176: the audit failed a history in which 0.3.0's `replay` had recorded an expiry

**Found by** a tester, a model, with the script `audit_fails_on_old_replay_of_expiry`.

**Cause.** The event that [B49](b49-expiry-without-event.md) added is a fill with the reason `expired`. Only this release's `replay` records it under a type of its own.

**Fix.** The history's reader and the verifier take such a fill for an expiry.

**Tests.** `HistoryFileTest.expiryThatAnEarlierReleaseRecordedAsAFillIsReadAsAnExpiry` and `VerifierTest.expiryOfPartOfAPositionIsFoundUnderEitherType` failed without the fix.
