# Moving accounts between gateways

**Problem.** An account had one gateway for good. If that was lost, the account could never close its positions (issue 36).

## The design

Shard 0 runs four steps (`AccountMoves`): it checks the target, the engines and the shards; the source ends the orders and hands over the counters;
a probe follows the last fills to every shard; one reference update switches the account.

| Choice | Alternative | Why |
|---|---|---|
| The positions always come from the member's shard | From the source if it is live | One path, which every move tests |
| The first step has a timeout, and precedes the block | Block first, and undo it if the target is dead | No undo exists. A dead group costs the account nothing |
| The block is a message to the source | A reference update, as for `set-group` | Saves two rollouts to 68 groups while the account cannot trade |
| A gateway keeps an empty `AccountState` of a departed account | Remove it | Passes, scheduled resizes and pending acknowledgements refer to it. It also makes the gateway respond `account_moved` |
| A blocked account's requests get a `RequestResult` | A rejection event | The handover can then be final, and the client knows that a repetition is safe |
| The arrival is a record in the event stream | A directory version, and a query for the snapshot | A query has no position in the account's sequence |
| A move excludes a settlement | Allow both | The shard and the gateway remove expired lots at different times, so their events could be lost or doubled |

## Where the paper design was wrong

- "A source that returns sends no further event" cannot hold. The engines' fills can reach it before shard 0's message, and a gateway that is only cut off never stops.
  The client drops them instead. A client that connects later never sees the arrival, so the directory has `firstSequence`.
- A returning source starts its next epoch with any shard, and confirms the positions that it knows. The shard would grant hedge credit for a hedge that no longer exists
  (`move/without-ignore-foreign-confirmation`). If the account moves back first, the confirmation looks valid, so the target releases its earlier stay through the member's shard.
- The design left the order ids of a lost gateway open, so a repeated order could trade twice. `PlaceOrder` now has the id, and the engine stores it: 8 bytes and one store for each order.
  A periodic report of the gateway would cost the order path nothing, but miss exactly the last orders, which are those that a client repeats.

## Checks

`MoveModel` has eight rules, and finds a violation without each of them. Half of the simulator's seeds move accounts. The first 60 seeds completed 2,932 commands, and left 101 accounts that had moved from a lost gateway.

## The pause

One client placed an order every few milliseconds beside a replay of 3,000 orders/s, on three nodes of a busy machine. With 4,000 accounts, its longest interval between two accepts was 302 ms
in the first move, 29 to 44 ms in the next three, and 246 ms when 998 accounts moved. With 76,000 accounts and an overloaded machine, single moves took 0.3 to 1.2 s, and 19,000 accounts
at once 7.2 s. So `--all-from` now moves 500 at a time. On a quieter machine, single moves then paused the account for 32 to 151 ms, and the move of 19,000 accounts for 59 ms.
Nothing was measured at full size.

## Moving a node to another host

`cluster move-node` keeps a node's replicas and loops, so the routes of running peers stay valid, and only their addresses change. Two things needed more than an edit:

- An old process that still ran, or returned, counted as the same replica as its successor. `PeerHello` now has an incarnation.
- The preferred leaders follow from the hosts. Nodes with different files would have handed a group back and forth, so they use `original_host`.

Not built: moving one replica between two shared nodes, and adding a gateway or an engine. About 100 places size an array by the layout or infer a role from a group's number,
20 of them in snapshots.
