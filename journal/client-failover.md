# How the client finds a new leader

A client should be answered again within 300 ms of a leader's `kill -9` and 500 ms of its pause. The election timeout
alone is 350 ms, and a paused leader closes no socket.

| Option | Cost after the election |
|---|---|
| Time out on the leader, then try the replicas in turn | A second timeout, and TCP and TLS handshakes |
| After a short silence, poll the other two | Handshakes, a polling interval, and a threshold that a busy leader would trip |
| Stay logged on to all three, and let each announce its leadership | One round trip to open the session |

Only the third was built. It needs no timeout on the failover path, and costs two idle connections for each group, with
two heartbeats a second each. Of two replicas that claim to lead, the higher term wins. The client closes the connection
to the previous leader, so that its late frames cannot repeat an event.

With the `small` preset on the purpose-built log, on a loaded 32-core machine, the slowest accept in the second of the
fault took 98 ms and 75 ms for two kills, and 423 ms for one pause (`by_second` of the replay's report).

Answers come out of order, since a cancel waits for its engine. A retransmission ring that frees only answered requests
would let one such cancel block the whole gateway. An answer proves that all earlier requests are applied, so a full
ring drops those: their events arrive without a retransmission.
