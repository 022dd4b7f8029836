# Client sessions: failover, event delivery and fairness

## Finding the new leader

Clients must be answered again within 500 ms of a pause or a partition. The election takes 350 ms of that.

| Option | Time after the election |
|---|---|
| A follower refuses the logon; the client times out and polls the replicas | A polling interval, then the TCP and TLS handshakes, the logon and the session |
| Every replica accepts the logon and pushes each leadership change | One message and one round trip |

The second was built. It costs two idle connections for each group, and leaves the client no timeout to tune.

The longest accept latency around a signal to the gateway's leader, at 4,000 new orders/s on 9 processes with the `raft`
log (`generate --gateways 1 --engines 1 --rate 2000 --duration 12`, `replay --speed 2`). The 32 cores were shared, at load
averages of 53 to 206. Every request was answered.

| Signal | Three runs, ms | Target, ms |
|---|---|---|
| `SIGTERM` (handover) | 43, 38, 45 | 50 |
| `SIGKILL` | 79, 108, 118 | 300 |
| `SIGSTOP` | 428, 399, 401 | 500 |

## Answering a refused request

The node checks account ownership before the log. The first design answered a refusal at once. That is wrong: request ids
must reach the log without a gap, so if the client discards the answered request and the leader dies before the commit,
the client's later requests leave a gap and are dropped. A refusal is therefore sent once its batch is applied.

## Keeping events

| Option | On the order path | For a slow client |
|---|---|---|
| A queue for each client | A copy for each client | Unbounded memory, or a disconnect |
| An event file | 85 bytes an event and two events an order, beside the 100 bytes an order of the log | A file read |
| A shared ring, and regeneration from the log | One copy | A second state machine on a background thread |

The third was built, because the disk is the scarce resource and the state machine is deterministic.

- Regeneration returns bounded chunks and keeps its state machine for the next chunk. A thread that streams to one client
  would let a client that has stopped reading block all others.
- The snapshot of a gap notice comes from the oldest retained state, not the live one. It never stalls the loop, and the
  client misses as few events as possible.
- A replay starts at the oldest retained snapshot, so its delay grows with `log_retention_kib`. With a budget of many
  gigabytes it should start at the latest snapshot before the position, which needs the event position in the snapshot's
  header.

## Fairness

The log is first in, first out, so a flood delays others by what it has in flight. A rate limit cannot bound that unless
it is set below what a market maker needs. Each member has a window of requests that are submitted and not yet applied,
over all its connections, and past it the node stops reading. At 2,000,000 requests/s and a 10 ms commit a lone member
needs 20,000, so the window is 32,768 while it is alone and 4,096 while others send. `BackPressureTest` shows the bound
on the simulated cluster. The two sizes come from this arithmetic, and have not been tuned on real processes.

Queries were first limited by count. Listing orders takes time in proportion to the member's orders, so 200 queries a
second could occupy the loop. They are now charged by their measured time, up to 2% of the loop for each member. One
query still runs to its end.
