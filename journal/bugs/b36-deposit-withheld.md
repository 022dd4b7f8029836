# B36: a stopped engine made deposits unusable on the healthy ones

**Found by** a tester, a model, with the script `reports/deposit_withheld_by_other_engine`.

**How it showed.** A member with a bid on a healthy engine, and nothing on the stopped one, deposited 1,000 and could not freeze 100. So did a member with a waiting withdrawal.

**Cause.** A shard sees no orders, so it counted every loan as filled on the stale engine at the worst price. That hold was also added to the withdrawal's.

**Fix.** A gateway sums the frozen credit by member and engine. While a feed is stale, the shard asks for those sums each second, and holds only for them. The whole loan still counts if the gateway does not respond, or
has seen a fill of the member that the shard has not. The hold is the larger of this and the withdrawal's, which is not paid while the feed is stale.

Exempting every deposit from the hold was rejected: it lends money to a member whose hidden loss may exceed its equity. **Two promises conflict here**, the usable deposit and no wrong accept. A member whose orders or positions
on the stale engine can lose more than its equity must still cover that first.

**Tests.** Three cases of `StaleFeedTest`; the one about the hidden loss passed before too. The script passes.

**Cost.** One addition to an array for each change of an order's freeze, one store for each fill, and 16 bytes for each member and engine at a gateway.
