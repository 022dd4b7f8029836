# B7: requests within the limits exhaust the heap

Found by a tester, a model. HTTP headers without a token, a member's bodies and a read-only user's frames each stopped every node of 1 GiB with an `OutOfMemoryError`.

**Cause.** Each limit held for one connection or one listener, and a shared node has a listener of each kind for each of its 68 replicas. `MemoryBudget` reserved
nothing for connections. The same held for FIX sockets, TLS buffers, unread replies, HTTP threads and file descriptors.

**Fix.** A process has one `InputBudget`, which `MemoryBudget` sizes. Every binary, FIX and HTTP connection is charged for its buffers, its unanswered requests and
its unread replies, and at least for its share of the file descriptors. In a full pool the largest holder loses a connection. Refusing the newcomer instead would let
one member lock out the kill switch. The two HTTP quotas of 256, and so the threads, are now per process. Only operators may send 16 MB.

*Wrong first design:* evicting the largest connection also among those without a token. A legitimate TLS handshake is larger than an idle socket, so it always lost. That pool evicts the oldest.

**Tests.** `InputLimitTest` (a node exits without the fix), `InputBudgetTest`. The tester's scripts `clients/large_headers_stop_nodes` and `clients/large_bodies_stop_nodes` (also `--binary`) pass.

**Cost.** A node needs 32 MiB more. With little spare heap, a very long request gets 503 or `LIMIT_EXCEEDED`. The order path gains one comparison for each poll of a socket.
