# What does not shard

Targets: 1,000,000 new orders/s of one member through one gateway, and 500,000/s into one contract. The commands and the
figures of release 0.1.0 are in `measurements-0.1.0-one-machine.md`. The figures here are single runs on a shared 32-core AMD EPYC virtual machine,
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

### After the third pass of [the check](gateway-speed.md#third-pass-a-replica-with-cold-caches)

Alternately on an idle machine, over a 4 s tape. The version before had reached 667,000 orders/s on a faster day of the host.
The version after also has other changes of that period, such as a longer warm-up.

| Version | Orders/s |
|---|---|
| Before (cc74ff1) | 430,000, 597,000, 495,000 |
| After | 534,000, 589,000, 581,000 |

Single runs in between gave 608,000 and 662,000. The guess that an overload only looks slow, because 32,768 requests in flight
do not fit in the cache, found no support: with 6,000 the rate fell from 662,000 to 423,000.

| The leader's thread | Share |
|---|---|
| Prefetching | 28% |
| The rest of the state machine | 33% |
| System calls on sockets | 16% |
| Checking requests | 5% |
| Collecting events for the client | 5% |
| The log, the channels and the loop | 13% |

A second thread for sockets and checks was not built. The followers, which have neither, were 78% and 86% as busy as the
leader, so they would limit the group at about 1.2 times the rate. The target needs a member's accounts divided among threads
or gateways.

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

## One engine at 1,000,000 orders/s

At 5,000,000 orders/s the busiest of 16 engines gets 730,000. Replaying it took 500 to 600 ns an order, and the market maker's
shard 940 to 1,180 ns for each of its 370,000 fills a second, so each state machine needs under half a core. A real engine
behind five gateways at 1,000,000/s still failed, for a reason that no replay showed: young collections. The collector copied
the growing pool of orders along their links, one cache miss at a time.

| Orders are | Young collections while trading | Rejected of 8 million | Replay, cold / busy |
|---|---|---|---|
| Linked objects | 47 to 249 ms | 1,485,400, with a profiler | 1,085 / 498 ns |
| Records in `long[]`, linked by slot | 5 to 12 ms at first, later 54 to 103 ms | 2,082,938 with a profiler; 3,179, 20,204 and 830,978 without | 1,099 / 509 ns |

The records cost no time and remove the pauses of a growing pool, but they did not make the run pass. The leader's thread is
81% busy, of which two thirds are the state machine, so it recovers slowly from any stall. The later long collections coincide
with many orders that wait for a top-up, which are still linked objects. All 21 nodes also shared one disk, whose part
was not measured.
