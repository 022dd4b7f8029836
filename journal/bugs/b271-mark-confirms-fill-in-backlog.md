# B271: an operator's mark confirmed a later fill in the same backlog

**Found by** a tester, a model, as a lead after [B220](b220-missed-mark-confirms-later-gain.md). A test reproduced it.

**How it showed.** A mark at 90 and a close at 100 reached a shard before its next pass. The gain was withdrawable.

**Cause.** The pass found a new anchor and a flat member, and confirmed everything.

**Fix.** What fills gain between an anchor's arrival and the member's revaluation stays unconfirmed. [B270](b270-fill-at-an-unseen-low.md)'s fix records the low itself.

**Test.** `UnconfirmedGainsTest.markConfirmsNoLaterCloseInTheSameBacklog`.

**Limit.** The shard goes by the order of arrival. A fill that overtakes the mark, from another engine or from the same log entry, counts as the earlier one.
