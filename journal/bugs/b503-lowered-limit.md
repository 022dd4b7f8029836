# B503 and B590: a lower limit, or a shortfall, left orders on the book

**B503.** A bid of 100 lots still filled after its member's limit was lowered to 10. The shard only swept idle lots, and reported the rest as a remark.
A lower maximum order size likewise spared live orders.

| Option for position limits | Verdict |
|---|---|
| Caps for gateways, as for a shortfall | A gateway's loan omits the lots that engines cover, and no gateway knows which order is the newest |
| Engines cancel the pool's deficit | The deficit includes ended orders whose lots are still returning, so it cancels too much |
| Engines report their working lots, and one gets a cap | Chosen. Reports share a channel with the fills, and an engine orders all gateways' orders |

A cap can be too high, when fills pass it, but the next round corrects that. Orders have no time that two engines could compare, so the engine with the most lots goes first.

**Wrong guess.** We expected the engines' reports to end the command. An accepted order can still be in a gateway's channel, and only the loans show it.
So the command waits while a gateway with lots is cut off from an engine. `ReservationTest` had relied on its completion there.

The order size is enforced by gateways, because an engine would need a check of every arriving order.

**B590**, a suspect from reading the code, was real: with a gateway cut off from an engine, a shortfall's cancel stayed in that channel and the order filled.
Only cancels that a margin rate's command awaited were relayed. Relaying just the cluster's own cancels does not suffice, since a shortfall counts an order that its client is
cancelling as gone. So every waiting cancel is relayed. A pass finds them when the channel's position has moved, which adds nothing to a cancel.

**Tests.** 8 of the 9 in `LoweredLimitTest` and all 3 in `RelayedCancelTest` failed before. The simulator's `LiveOrderCheck` compares the engines' orders with the completed limits.
