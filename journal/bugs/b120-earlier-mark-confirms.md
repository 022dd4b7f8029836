# B120: an earlier mark of another contract confirmed a later gain

**Found by** a tester, a model, with the script `earlier_mark_confirms_later_gain`, after the fixes of B16 to B19.

**How it showed.** The front month was marked. Later the back month fell, its holder sold to an accomplice at the old price, and withdrew 10,000 too much.

**Cause.** An anchor that had confirmed nothing was tried again at every pass, and succeeded once the member was flat in the unmarked contract.

**Fix.** An anchor is considered once, at the member's first pass that includes it.

**Test.** `UnconfirmedGainsTest.markThatConfirmedNothingDoesNotConfirmALaterClose`. The script passes.
