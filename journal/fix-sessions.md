# Where a FIX session lives

`ClOrdID`, `ExecID` and both sequence numbers have to survive a failover, and a client has to get by resend the fills that
happened while it was away.

## Options

Only the third was built. The others were ruled out on paper.

| Option | Problem |
|---|---|
| A session on the leader, reset at each logon | A stock client loses the reports in between, and cannot know which orders arrived |
| A session on the leader that logs its sequence numbers | Heartbeats number themselves on the leader while fills are numbered by the log. Each needs a reservation in the other, and each crash point its own repair |
| The whole session layer in the state machine | Three replicas parse text, a heartbeat is a log entry, and an order takes about three times the log space |

The acceptor is part of `Gateway` and not a wrapper around it, so the audit, the event archive and the simulator replay a
log with FIX in it unchanged. The test that kills the leader under load with QuickFIX/J passed on its first run.

## What the library does and does not do

We use Philadelphia 2.0.0 for messages, values, timestamps, checksums and the FIX 4.4 constants. From its source:

- `FIXConnection` answers every resend request with a gap fill, and keeps the sequence numbers per connection. It is not used.
- Its parser reads any byte of `BodyLength` or a tag as a digit, so a negative length moves it backwards. We check both first.
- `asInt` overflows silently and `asFloat` is a double, so numbers go through our exact `Decimals`.

## Smaller decisions

- **Followers do not listen.** FIX has no redirect, and a refused connection is what moves an initiator to its next address.
- **Negative order ids.** The first plan took the account's next id. A binary client on that account would then have had its
  next order rejected as a duplicate, and its cancel of that id would have hit the FIX order.
- **Messages behind a gap are kept.** Dropping them is simpler, but a client that keeps sending during its resend would open
  a new gap each time.
- **One budget for all sessions, evicted from the largest.** A shared ring lets a busy session displace the fills of a
  disconnected one, and a useful budget for each of 1,024 sessions does not fit in the process.

## Speed

At 6,250 orders/s the first version had a p99 of 39 to 180 ms against the binary 5 to 29 ms, and at 25,000/s it fell behind
(20,500/s). The guess that ordinary strings and maps would do on this path was wrong. A profile of a freshly started leader at
25,000/s, at a load average of up to 100, was flat, with `HashMap` on top, but showed eight young collections of 38 to 56 ms.
The retained messages and `ClOrdID`s survive each collection and are copied.

Short-lived garbage was never the problem; what a session keeps for seconds was. So stored messages now sit in pooled
chunks off the heap, and orders and `ClOrdID`s are pooled objects. Tables of primitives would also spare the collector the
one copy of each pool, but not the code's readers. A leader at 25,000 orders/s now has one young collection in 15 s, of 26 to
44 ms on a busy machine, while the pools grow. A gateway also spends a third of its warm-up on FIX. The two changes were
not timed apart.

FIX now keeps up at 25,000 orders/s, and its p99 at 6,250/s is 11.5 ms. It still costs its neighbours: with 9,400 of 25,000
orders/s on FIX, the binary clients' p99 rose from 8.4 to 20 ms in both runs. The cause is not isolated. The candidates are that
collection, the page faults of the growing pools, and three replicas parsing and formatting text on their event loops.

Pooling brought one trap. A cancel that loses to the order's end retires its id after the order's current id, so the current
id can be evicted while the order is still reachable. A status report would then have shown the text of whichever session
took that instance next. The current id now returns to the pool with its order (`SessionOrdersTest`).

`AvgPx` moved from the session to the gateway's order, so a drop copy has it for binary orders, also for fills before its
logon. The value of the fills can exceed 64 bits, so the order keeps its quotient and remainder by the filled quantity.
