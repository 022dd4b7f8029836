# The desk's corrections

## Problem

The desk could not change a spread, close a defaulter's position, correct a trade or move an account to another group. Each of these
changes positions or their credit, on which live orders and close reserves at the gateways rely.

## Positions

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Shard 0 adjusts the positions at the shards, and tells the gateways | Three protocols. Each needs its own events, archive rows, confirmation and order relative to fills and the settlement |
| The engine sends a pair of adjustments on the path of a fill | The order is right, but a fill ends an order that has already reserved its lots, funds and close reserve. An adjustment has none, so every gateway check would need a second form |
| The engine asks each gateway for an order, and fills them together | Chosen. The checks, events, confirmation and archive are those of any order. A liquidation is the same with one order, which enters the book |

The cost is that a correction needs both gateways, and that a member sees orders that it did not send. The opening side goes first: it
is the likelier to be refused, and the closing side cancels the member's closes. The order path gains a few branches, and a
`FillReport` one byte. Their cost was not measured.

## Spreads

The number of spreads served as their version, since they could only be added. The *hedge version* now rises with every change, and an undo
log restores the terms of any earlier version. A shard grants only the credit that holds in every version since the one that the
gateway last announced. The two ends are not enough, because a gateway passes through each version between them.

## Groups

Fills, slices and reservations find their limit by the account's current group. Keeping the old group in each of them would let the
orders stay, but adds a field to the order path and to the snapshots. Instead the account's orders end first, and probes follow its
last fills to every shard. The account cannot trade meanwhile.

## Wrong guesses

- The column `CALENDAR_CHARGE` first stood in the middle of `desk products`, which broke a script that reads columns by index.
- A bust's terms were trusted: [B760](bugs/b760-bust-with-other-terms.md).
- One simulator run reported a false reject after a `set-group`. The check used the account's opening group, and so ignored that the
  shard of its new group had not converged. It now uses the current group.

## Measured

One run with 90,001 accounts, 995,702 positions and 68 groups, during a replay of 600 orders/s. Three processes, each with its 48 gateway replicas on one thread, shared a 32-core
machine at a load average of about 90, so the times are upper bounds. Each is from the HTTP request to `completed`. The audit passed.

| Command | Times, ms |
|---|---|
| `liquidate` | 488, 78, 92 |
| `transfer-position` | 382, 109, 158 |
| `enter-trade` | 499, 126, 146 |
| `bust-trade`, before the second search of B760 | 593, 170, 194 |
| `set-spread`, lower | 2,399, 1,212, 848 |
| `set-spread`, higher | 1,776, 1,306, 1,000 |
| `remove-spread` | 900, 1,074, 1,152 |
| `calendar-charge` | 1,585, 1,444, 940 |
| `set-group` | 3,402, 2,030, 1,742 |
| `margin-rate`, for comparison, as the first command | 2,145 |

The replay's accept p99 was 629 ms, against 16 ms in a run without commands. That was not profiled. Each change of the reference data copies its 17,610 limits
at all 68 replicas of a process, and `set-group` is three such changes.

In 150 seeds under faults, the simulator completed 905 busts, 363 entered trades, 221 transfers and 143 liquidations.
