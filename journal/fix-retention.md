# What a FIX session retains

In 0.2.0, 65,000 other reports evicted an absent drop copy's one fill, and turned a filled order's status into "rejected".
Now a fill is evicted only by 64 MiB of other fills, about 300,000 at an estimated 200 bytes each. A gateway's FIX messages take at
most 80 MiB, against 16. Nothing was timed. The options marked "built" are the only ones that were.

## Fills

| Option | Problem |
|---|---|
| A larger single limit | Accepts and cancels are most of the reports, and still evict the fills |
| Reject a member's orders while its drop copy lags | Loses nothing, but an abandoned drop copy stops the member's binary clients |
| Serve TradeCaptureReports from the ledger's archive | The only option without a limit. The leader would have to fetch pages and log them, because only the log assigns numbers, and a stock engine never asks for them |
| Move fills to a second queue when their chunk is evicted (built) | Still a limit. The gap notice says whether it was reached |

A reset renumbers up to 80 MiB at once, so part of that is evicted before the connection has written anything. The rule that
disconnects a slow reader would then disconnect a fast one. So a connection skips the gaps in the backlog behind its Logon.

## ClOrdIDs

The ring of hashes forgot an id after 524,288 others, and that id executed again. Bounded memory cannot hold every random id, so
something must be refused.

| Option | Problem |
|---|---|
| Refuse all orders once the ring is full | 21 s at 25,000 orders/s |
| Require ascending ids | Refuses clients with one prefix for each account or request type |
| Bitmaps of counters | Exact, but does not compress timestamps |
| Hashes for each session, and the highest counter of each prefix once those are evicted (built) | The largest session with random ids needs another name until the settlement |

## A lost first Logon

After a day has changed, any Logon below the expected number is a restart, and the gateway requests the numbers before it,
which may hold orders that were queued during the outage. A client that has only lost its last few numbers would respond with
all of its old orders, so a request whose `OrigSendingTime` is not later than the previous sequence's last message is refused.

A Logon at or above the expected number cannot be told from a continuation. Orders that such an engine queued below that number
are not requested, so they get no response. Its resend request from 1 does show the restart, and skips the confirmed reports.
