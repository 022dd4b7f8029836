# B670 to B676: a reserve was freed before the shard had its replacement

Four wrong accepts at constant marks, found by reading the rule for closes. `ReserveInTransitTest` shows each, and passes without its fault.

| Bug | Cause | Margin call |
|---|---|---|
| B670 | Shard 0's completion of a new spread or a lower rate stood for every gateway. It overtook the gateway's withheld credit or loss hold on the way to the member's shard | 6,000 on 20,000, and 5,000 on 10,000 |
| B671 | With a stale month, a confirmation took the difference of two upper bounds as the credit that a fill removed: 2,000 instead of 20,000. The rest went into the slice | 1,000 on 10,000 |
| B672 | A relaxation released reserve into the slice while its hold was still in the channel | 9,000 on 91,000 |
| B673 | A further deficit set a relaxed reserve's hold to 0, although the reserve was already released and no cancel could reach the engine | 30,000 on 91,000 |

B674 is of the same kind. Release 0.4.0 kept the loss that a lower rate leaves unsecured in the close reserve, and the upgrade released it:
4,200 in `UpgradeInTransitTest`. That part now becomes the shard's loss hold.

B675 is the rest of B671. The same difference also freed 4,000 that a partly filled close still needed, or raised the withheld credit into a
false shortfall. A random run showed both, once it also required that the worst requirement plus all idle and grantable funds fit the equity.

B676 is the rest of B670. A gateway that only shard 0 reaches takes orders in a new epoch, while the member's shard counts it as lost:
5,000 on 10,000 after a lower rate. A resting close that leaves a loss to its margin now needs one lease of that shard in the epoch.

## Rules

- Only a gateway's own announcement frees margin, because it follows its confirmations in the channel. The completion stands in for it
  once this shard has reclaimed the gateway.
- The slice gets only what is certain to exceed the whole need. Anything else leaves the loan inside the confirmation.
- A confirmation changes the reserve by the credit at the latest marks, even if they are stale. The shard holds what the deficit grows by.
- A hold falls only as the unfunded need does. So a close that was relaxed once needs the hold and the new deficit at the next mark.

## Rejected

- Delaying the gateway's `ChangeAck` until every shard has its confirmations. A shard that lacks a fenced gateway's last fill would still free too early.
- Excluding the whole reserve from new orders after a confirmation at a stale mark. Every market maker would fund it twice during an engine's outage.

A first test of B672 closed the stale month. That gets no relaxation, and the slice returns a release at once unless an order is parked.
