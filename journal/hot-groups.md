# What does not shard

Targets: 1,000,000 new orders/s of one member through one gateway, and 500,000/s into one contract. The commands and the
current figures are in `docs/performance.md`. The figures here are single runs on a shared 32-core AMD EPYC virtual machine,
where the speed of a thread varied by a factor of two within a minute. They show directions only.

## One gateway

The tape offers 1,000,000 orders/s, so the achieved rate is the capacity.

| Version | Load average | Orders/s |
|---|---|---|
| Start | 30 to 40 | 89,000 |
| + regenerate events from the nearest snapshot, and keep the replayer at the end of the log | 55 to 120 | 266,000 |
| + read no request of a client that lags | 25 to 60 | 288,000 and 336,000 |
| + nodes warm up | 29 | 371,000 |
| + round 4 of [the check](gateway-speed.md): load free and reported orders ahead | 31 | 480,000 |
| That, with Agrona's bounds checks off (not adopted) | 24 | 576,000 |
| + `HeapBuffer`, and the event ring on the heap | 17 to 22 | 520,000 and 531,000 |

**A client that fell off the ring never came back.** While it waited for a regenerated chunk its socket was empty, so the
node took it for a client that reads, and accepted more requests. Each chunk that reached the end of the log also dropped the
replayer, and the next one replayed the whole retained log. Now a session takes no request while it is a quarter of the ring
behind, so its own requests cannot push it off. The leader's peak RSS fell from 391 to 224 MB.

**What remains is the leader's one thread.** Its profile at 520,000 orders/s:

| Work | Share |
|---|---|
| Loading orders, buckets and slices ahead | 23% |
| The rest of the state machine, with its events and messages | about 45% |
| The kernel, mostly loopback TCP | 14% |
| Checking requests, copying entries and sending events | about 18% |

A new order brings about three more inputs and two events. Replaying that leader's log alone took 690 to 1,070 ns an order,
against 1,900 ns in the node.

Wrong guesses:

- *The event ring's cold stores stall the thread.* Replaying with the ring, without it, and with its lines loaded ahead gave
  medians of 970, 990 and 940 ns.
- *The compiler is still at work.* The rate was flat over 17 s, with the compiler thread under 6% in all but one of them.

Not tried: sockets and request checks on a second thread, which is a third of the leader's work; orders as aligned records
of two cache lines instead of four; encoding events and messages in place.

## One contract

The engine found an order through a general hash map, and then missed on the order and on its two neighbours in turn. A
gateway's keys end in a dense slot number, so the low bits now index a chained table, and `OrderPrefetcher` loads 64 messages'
orders and neighbours ahead. Replaying one engine's log in one JVM, alternately, in ns for each message that it sends:

| Version | Best | Median |
|---|---|---|
| Start | 552 | 687 |
| + `HeapBuffer` | 505 | 696 |
| + the table and the prefetcher (not measured apart) | 266 | 352 |

The first run, on cold nodes at a load average above 50, kept the rate but had a p99 of 1,159 ms and 121,220 false rejects.
With warm nodes and this change the engine's leader used 55% of a core at 500,000 orders/s, and the p99 was 17 ms.
