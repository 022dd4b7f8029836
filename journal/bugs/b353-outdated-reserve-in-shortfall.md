# B353: a shortfall counted the close reserve of earlier marks

**Found by** a tester, a model, without a fault; also in 0.3.0.

**Symptom.** Both legs of a hedge fell, which lowered the reserve by more than the equity. A funded opening order was cancelled as `shortfall`.

**Cause.** A shortfall acts after 50 ms, and the review of the reserves after 500 ms.

**Fix.** The gateway resizes the member's reserves before it cancels any order.

**Test.** `CloseFundingTest.reserveOfAnEarlierMarkCausesNoShortfall`.

**Limits.** See [B325](b325-reached-loss-cancels-order-elsewhere.md) for other gateways, and [B362](b362-cap-precedes-marks.md) for a busy engine.

**Cost.** One search for each of the member's accounts with a reserve, in each shortfall.
