# B241: a lower margin rate cancelled a funded close

**Found by** a tester, a model, on a shard with 90,000 accounts, and with one broken link between two shards.

**Symptom.** The rate freed 5,000, of which a resting close then needed 4,000. The close was cancelled with `insufficient_funds`.

**Cause.** The gateway claims the reserve as soon as it has the rate. The shard denied the claim by the old requirement, because its pass had not reached the member or the change had not reached the shard.

**Fix.** The shard revalues such a member next, and keeps the request waiting instead of denying it (`Ledger.onCreditRequest`), so it is first in line for the freed margin.
It also does so for 500 ms after a gateway has acknowledged a change that the shard lacks, and keeps that acknowledgement (`GatewayTerms`).

Repeating the claim after a denial would be simpler, but another order could take the freed margin in between.

**Tests.** `LateMarginTermsTest`. **Script.** The tester's `lower_rate_cancels_funded_close` passes with `link` and with `large`.

**Limits.** The claim still times out after 470 ms, as when the two shards are partitioned.

**Cost.** A rejection for funds can come later while a change of the margin terms or a listing is applied, or as `credit_unavailable`.
