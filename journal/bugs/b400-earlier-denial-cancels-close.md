# B400: the denial of an earlier order cancelled a funded close

**Found by** a tester, a model, by reading the fix of [B322](b322-late-pass-cancels-funded-close.md). It was reproduced in the simulator.

**Symptom.** A member without available funds sends an order, and a trade then lowers its requirement by as much as it raises its close reserve. The close is cancelled with `insufficient_funds`.

**Cause.** A denial applies to all parked claims of the slice. The order's was in transit when the review claimed the reserve, so the shard had decided it by the older marks.

**Fix.** If the slice had a request outstanding when the reserve was claimed, a denial makes the gateway claim it once more, with the same deadline.

**Test.** `LateMarginTermsTest.denialOfAnEarlierOrderCancelsNoFundedClose`.

**Cost.** Such a close, if it is really unfunded, is cancelled one round trip later.
