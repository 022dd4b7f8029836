# The node's event loop and its connections

## Problem

At full size on one machine a process has 0.15 cores at peak and 0.01 when idle, so it cannot spin, and every system call
in a commit counts.

## The loop

One thread waits in one selector. An iteration reads each ready socket once, polls the replica, writes each client socket
once and then each peer socket once.

| Choice | Alternative | Why |
|---|---|---|
| One `read` for each ready socket | Read until `EAGAIN` | Saves a call for each socket, and bounds one sender's share of an iteration |
| A disk completion signals the selector only if the loop is waiting | Always `Selector.wakeup` | Saves an eventfd write and read while the loop is busy |
| Deadlines round up to a millisecond | Spin, or a timer thread | A selector's timeout is in whole milliseconds. A commit is driven by sockets and syncs, and a busy loop sees its deadlines between events |
| Heap buffers that start at 4 KiB | Direct buffers | A leader has up to 158 peers, most of them idle. An outgrown direct buffer is freed only by a collection, and those are rare. The cost is one copy in the JDK |

These were chosen by reasoning, and were not timed one by one.

Counted on a gateway leader at 50,000 new orders/s with about as many cancels (`generate --gateways 1 --engines 1 --rate
50000`, one run on an overloaded machine):

- From `/metrics` over 3 s: 7.2 iterations for each log entry, and 1.3 MB of heap for 150,000 orders, a scrape included.
- Under `strace -c -f`, which slows the node and so enlarges its batches: for each `fdatasync`, 3.4 `epoll_wait`, 4.6 `read`,
  4.4 `write`, 1.6 `pwrite64` and 5 `futex` calls over all threads.

An entry needs three iterations: the request, the leader's sync and the follower's acknowledgement. The others come from
the engine's reports and from client packets that arrive while an entry is in flight. Not reading clients while the log
cannot append would save the latter, and has not been tried.

## Peers

- TCP backs off during a partition, so a connection that survives one can stall long after it heals. A link is closed when
  what it sent gets no response for 2.5 s. Periodic pings would cost thousands of packets a second in an idle cluster, so
  only a link that has received data and sent nothing for 1 s sends an empty frame.
- When two nodes connect to each other at once, both keep the connection that the lower node opened.
- Peers authenticate by HMAC instead of by client certificates, so that the same code runs with and without TLS.

## TLS

The first version ran `SSLEngine`'s delegated tasks on a background thread and everything else on the loop. In its first
start of 18 nodes on a busy machine, a group lost a leader to the election timeout. The likely cause is that a client
generates its key shares in `beginHandshake`, which is not a delegated task, and that the TLS classes were loaded on the
loop. `beginHandshake` now runs on the background thread too, and a node shakes hands with itself in memory before its loop
starts. That also reports an invalid certificate at start-up.

docs/security.md has the cost of TLS in latency and CPU.
