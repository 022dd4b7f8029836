# B420: `gateway-loss` reported a correct withdrawal as too early

**Found by** a developer, a model, in 2 of 4 runs with `--fault pause` on 8 gateways, 4 engines and 2 shards at 30,000 orders/s.

**How it showed.** A shard acknowledged a withdrawal 6 to 7 s before the fence, while the audit passed.

**Cause.** The scenario assumed that every gateway always has a slice of a member that sends no order. A fifth run missed the target too, and its logs were replayed with a trace of that member's
loans, both in the shard's pool and in the audit's own `LoanBook`. The two agree throughout. On shard 0:

| Second of the log | Event | Loan to gateway 0, cents |
|---|---|---|
| 0.0 | The opening slice | 9,687,500 |
| 1.9 | The 42 processes start slowly, and a feed is stale. Its hold is the member's whole equity, so the shard sweeps every slice | 9,687,500 |
| 2.1 | The feed is current. The shard restores the slices of the holders that have responded | 9,687,500 |
| 3.5 | Gateway 0's return arrives. It gets no new slice, and never asks for one | 0 |
| 13.6 | The withdrawal arrives, while the gateway is paused | 0 |
| 13.9 | It is acknowledged | 0 |
| 21.5 | The fence | 0 |

Shard 1 did the same. So the gateway had nothing to recall, and the cluster was right.

**Fix.** Each shard has a second withdrawing member, with a resting order at the gateway. No sweep takes its freeze, so its withdrawal must always follow the fence.
The idle member stays, and has the same target unless the shard shows no loan of it to the gateway in second 10. A stopped gateway cannot return a loan, and the audit judges that
withdrawal from the messages alone. The counts of acknowledged withdrawals are still exact. The faults, times and generated traffic are unchanged.

**Rejected.** A resting order for the only withdrawing member. A shard that awaited frozen funds but no idle slice would then pass.

**Test.** The scenario itself; no build runs it. Small runs of `one-shard` and `some-engines` met every target, and so did one of three `pause` runs of the size above.
The other two ran at a load of 70 to 95 on 32 cores, and passed their audits, which check the recall. In both, the buyer's resting order neither filled nor was cancelled, so it was evidently not accepted
before the fault. One had no fence. The other again had a withdrawal 6.7 s before the fence, probably because the withdrawer's order, which is sent with the buyer's, was not accepted either.
Their logs were not kept. A further target now counts those acceptances, so such a run names its cause.
