# Replaces, queues and scans at the gateway

These decisions came from working through cases, not from measurements. Each case is a unit test in `gateway`.

## What an order holds while replaces are in flight

A fill can cross a replace, so the order has to cover whichever version the engine is on.

| Rule | 10 lots at 20.00 to 20 at 10.00 | 100 lots at 10.00 to 50 at 11.00 |
|---|---|---|
| The largest freeze of any version | 200: unsafe, since 9 lots at 20.00 and 11 at 10.00 take 290 | 1,000 |
| Largest quantity times largest lot margin (the starting design) | 400 | 1,100: refused with no free funds, although it ends at 550 |
| Each version's quantity times the largest lot margin up to that version (chosen) | 400 | 1,000 |

The engine applies versions in order, so a lot is never filled at the margin of a version that comes after the one in
force. The chosen rule takes one pass over the versions, as the second does. The exact worst case (290) needs a search over
fill sequences and would save credit for one round trip only.

A first draft called a replace "reducing" if it added no lots and stayed within the latest freeze price. That is wrong for
100 at 10.00, 50 at 11.00, 100 at 10.50: the third version needs 1,100. The test is now the holding formula itself.

## A reducing replace after the mark has risen

Two rules collide: an order freezes at the current mark, and a reducing replace always passes. Always keeping the old
freeze price under-freezes for a member with ample funds. Parking for the difference delays a request that lowers risk. The
gateway takes the difference if the slice has it, and otherwise keeps the old freeze price. The event says which.

## Timeouts in an account's queue

| Timeout counted from | Ledger silent, 100 orders queued | Ledger answering, each order needs a round trip |
|---|---|---|
| Reaching the head | 10 s, with closes stuck behind | all accepted |
| Arrival | 100 ms | false rejects after the first 100 ms |
| The later of arrival and the last answer (chosen) | 100 ms | all accepted, up to 2 s |

A resumed request is evaluated again from the start, and keeps only its pins. That one rule covers a mark, a fill, a margin
call or a kill switch during the wait, and an `auto` order that has become a close.

## Operations that scan

A mass cancel and a disconnect visit many orders, however few they cancel. One batch holds 2,800 mass cancels, so a member
with 100,000 orders could have occupied all three replicas. Mass cancels now draw on a budget in log time. Disconnects
cannot be refused, so they share one paced scan, with a key bound that spares the orders of the client's next connection.

## Testing snapshots

The fixture applies every entry of every test twice: to the gateway, and to a copy restored from the snapshot taken just
before. Output and next snapshot must be equal. A field that a snapshot omits therefore fails the first test that uses it.
