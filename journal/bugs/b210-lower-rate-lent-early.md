# B210: what a lower margin rate freed was lent before the gateway had the rate

**Found by** a tester, a model, with a gateway cut off from shard 0.

**Symptom.** A member spent the freed margin through another gateway. The first gateway then took a close whose loss or reserve it left to the old margin: a margin call of 5,000 at constant marks.

**Cause.** The shard revalued and lent at once. The fix of [B157](b157-spread-credit-lent-early.md) followed only a gateway's spreads, not its rates and minimum margins.

**Fix.** One rule covers all three: the shard withholds what an account's requirement by its gateway's terms (`GatewayTerms`) exceeds the current one by, and counts that as frozen.
Those terms have the highest value that any unacknowledged change has lowered. A gateway acknowledges each change by its number (`MarginTermsAck`), ahead of the claims that it causes. When the command completes, shard 0 does so for all gateways, also lost ones.

We rejected two simpler designs on paper. If a gateway announced its rates, the shard would miss a higher rate that the gateway has applied but not announced. A release only at the command's completion would cancel closes, because the command waits for reserves that need the freed margin.

**Test.** `LowerMarginTermsTest`. A lower minimum margin, which only a settlement sets, shares the code and has no test of its own.

**Script.** The tester's `lower_rate_frees_close_margin` passes, also with `hedge`.

**Limits.** A change that release 0.3.0 has started before an upgrade has no number, and withholds nothing.

**Cost.** While such a command is in progress, `available` includes margin that is not usable yet, and a revaluation or a fill computes its accounts again by the gateway's terms.
