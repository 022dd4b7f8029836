# B335: after an upgrade, a mark of 0.3.0 confirmed a later gain

**Found by** a tester, a model, with the script `upgrade_confirms_later_gain`.

**How it showed.** On 0.3.0 an operator marked another month than the member's. After the upgrade the member closed above the mark, and withdrew 5,000 instead of 2,000.

**Cause.** Release 0.3.0 kept an anchor that had confirmed nothing for a later revaluation, and the snapshot carried that over.

**Fix.** When a shard reads a snapshot of 0.3.0, each anchor up to a member's valuation counts as considered.

**Test.** `UnconfirmedGainsTest.markThatConfirmedNothingInThePreviousReleaseDoesNotConfirmALaterClose`. The script passes.
