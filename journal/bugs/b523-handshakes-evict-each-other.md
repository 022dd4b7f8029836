# B523: simultaneous handshakes evict each other

When 5,000 TLS clients connected at once, 47 orders passed in 45 s. After a node's kill, 1,020 of their resting orders were cancelled as disconnected. The clients were saturated too, so that overstates the effect.

Two bounds closed the oldest connection that has not authenticated: the 512 connections of `UnauthenticatedConnections`, and the memory of `InputBudget`. Each retry therefore discarded a handshake in progress.

`HandshakeQueue` now keeps an accepted socket without buffers until it has input and a permit. The permits cover half of the pool, and expire after 1 s, so only a stalled handshake is evicted.
Pausing the accepts instead would be simpler, but silent sockets in the kernel's queue would then lock users out.

Clients on as many threads connected to 36 replicas, waited for each other, and then logged on over TLS, retrying after 100 ms. Three cold nodes had a heap of 1 GiB each, on a machine with a load average of 35 to 130.

| Clients | Before: s until all had logged on; failed attempts | After |
|---|---|---|
| 500 | 6.1; 501 | 4.0; 0 |
| 1,700 | 7.9; 24,944 | 2.5; 787 |
| 5,000 | 3,272 were left after 40 s; 260,942 | 7.5; 5,364 |

Waiting sockets are still charged their share of the file descriptors, of which this machine allowed 20,000, and probably caused the remaining failures.
*Wrong guess: any 5,000 clients reproduce it.* Without the wait for each other, the clients' own key generation paced them, and both versions took 3.7 to 5.8 s without a failure.
A process now runs up to four handshakes at once instead of one; on that machine the gain was within the noise.
