# B154: a replace passed at a mark of any age

**Found by** a tester, a model, with a gateway cut off from an engine, and the script `replace_ignores_unavailable_marks`.

**Symptom.** The mark fell from 100 to 70 during the partition. New orders got `engine_unavailable`, but a resting buy and a resting close were replaced to 100 without freezing the loss. An equity of 10,000 became -4,700.

**Cause.** The fix of [B88](b88-stale-gateway-mark.md) guarded only the replaces that need more funds, and at the old mark these needed none.

**Fix.** Every replace with a larger quantity or a more aggressive price than the order's latest version needs current marks. Two promises conflict: a replace that needs nothing more always passes,
and nothing is wrongly accepted. Its need is unknown without the mark, so the second wins.

**Test.** `OutdatedStateTest.replaceThatCanTradeMoreIsRefusedWithoutCurrentMarks` failed without the fix.

**Cost.** Such a replace is refused while its engine is unresponsive, where it used to wait in the channel.
