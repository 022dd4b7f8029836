# B17: a mark of one contract confirmed the gains of another

**Found by** a tester, a model, with the scripts `ledger/partial_mark_confirms_gains` and `ledger/settlement_leaves_gain_unconfirmed`.

**How it showed.** A back month fell from 90 to 82 and was traded back. An operator's mark of the front month released the reversed loss, and 8,000 too much was
withdrawn. In the other direction, a fill just before the close stayed unconfirmed after the settlement.

**Cause.** A confirmation needed anchors newer than the *oldest* one of the last confirmation. A settlement sets its anchors one after another, so all but the
first counted as new. The confirmation then measured from the anchors, however old: that released a later reversal, or invented a gain for a position opened since.

**Fix.** A settlement clears all unconfirmed gains. An operator's confirmation uses up its anchors, never raises the gain, and leaves each position's gain since its
worst mark after its anchor unconfirmed. So a mark that *precedes* a reversal no longer confirms it either, which the suggested remedy (one version for each contract) would have missed.

Using up all anchors has a trap: an operator marks two months in turn, the first confirms with the second's older anchor, and the second finds the first's used up.
So a position that has neither changed nor gained since its anchor needs no new one.

**Tests.** `UnconfirmedGainsTest`, and `PlainValuation` in `SingleBalancePropertyTest`. Both scripts pass.

**Cost.** A shard keeps each contract's range of marks since its anchor. A snapshot of 0.3.0 lacks it, so it is the daily limits until the next anchor.
