# Listing, halting and expiring contracts

| Figure | Value |
|---|---|
| `TradingMonthTest`, one run with a log retention of 256 KiB | 30 days, 80,459 events, 27,976 archived fills, 36 of them from expiries, 90 statements exact to the cent |
| Simulator, seeds 1 to 300, a third of the runs with these commands | 299 passed. Seed 147 failed in the simulator itself, which sent a command while a check iterated over the calls |
| Planted defects, in the rules below | The scripted tests found 10 of 10 |
| 251 spellings of four CSV inputs | 133 read correctly, the others refused; no misread and no crash |
| Added to the order path | One array read at the gateway and one at the engine, and two comparisons for each trade. No allocation. Not timed |

## Problem

The contracts were fixed when a cluster was created, so an exchange could not get past its first month. About 20 arrays in the three state
machines were sized by the opening count, and a position could end only by a trade. Except where figures are given, the options below
were compared on paper, and only the chosen one was built.

## Where a halt is enforced

The gateway alone is not enough, for the reason that [the kill switch](operator-commands.md) found: one that is cut off from shard 0 keeps
accepting. The engine checks too, in the one method through which every new, amended, held or waiting order reaches the book. Both read one
array of reasons by contract, which also holds the expiries.

| Reason code | Verdict |
|---|---|
| Reuse `kill_switch` | Needs no translation, but a member cannot tell a halt of the market from its own suspension |
| A second field in `AccountEvent` | Makes every event longer for a rare case |
| A new value, rewritten for sessions opened with an older schema | Chosen. A current client's frames pass untouched |

Narrower price limits could cancel the resting orders outside them in a scan. The engine instead compares the maker's price when it would trade.
That needs no state, and also covers an order that was in transit.

## How an expiry closes positions

| Option | Verdict |
|---|---|
| A `filled` event for each position | It has no order, so it breaks every client that matches fills with orders |
| A new record type in the archive | Every member's reconciliation, and the audit's, would need a new rule |
| Closing fills with trade id 0, in the ledger and the archive only | Chosen. The audit's reconciliation passed unchanged |

Two races remain, because the groups hear of the day's end on different channels:

- A group's limit lives on a shard that does not know the positions of another shard's members, so that shard reports the lots. The report can
  overtake the fill that opened them, and waits until the receiver has settled. The settlement does not wait for it: a cut between two shards would
  stop the next day, and a late report only leaves the limit too tight.
- A gateway can get the new day before an engine's last fill. An account with a live order in an expired contract keeps its position until those orders end.

## How a listing grows the state

A listing goes to shards, engines and gateways in turn, like an account. That orders the fills, but not the marks: an engine publishes a mark to a
gateway that has not heard of the contract, and an operator's mark overtakes a listing that waits for a stopped shard. Refusing marks during a
listing would disable them while any engine is down. The receiver keeps the latest such mark instead.

A shard values each member at a version of the marks, and a fill in a new contract can precede that member's next revaluation. Revaluing all members in
the entry of the listing would stall the shard. Each valuation in use is extended with the new contract's listing price instead.

A listed product has no opening slices of its limits, and an engine that joins a product has no minimum reserve. Their first orders ask the ledger.

Each setting of a product has its own ordering subject. With one subject for the product, a margin rate that waits behind a stalled settlement would
have delayed a halt.

## Telling the clients

A new message would close a released client. `NodeStatus` has an appended version instead, and the client fetches the contracts from shard 0 on
another thread. A released Java client still closes on an event in a contract that was listed after it connected. A node cannot prevent that: it does
not know which directory a client has loaded, and hiding the contract would give a wrong fill.

## A product's mark that overtakes a listing

Seed 20 at 9d556d80 ended with a contract at 63.25 on the gateways and at 63.75 on the shard. A product's mark had reached an engine before
the listing of that engine's first contract of the product. The engine anchored the older contract, but its feed covered only its own
products. The listing later made it resend to the other engine, and never to the shards. The feed now has no such filter.

Reading the calculator for that bug showed a second dependence on arrival order: an anchor of another engine that overtook earlier
trades shortened their window. A window's length now follows from its trades alone.
