# A load generator that stays out of its measurement

At the peak, `replay` sends 700,000 requests/s and records twice as many history rows, on the machine and the disk that
it measures. Any pause of its own counts as the cluster's latency.

| Risk | Choice | Rejected without building it |
|---|---|---|
| Formatting and writing the history | Varints in preallocated memory, converted in parallel afterwards; spilled to a file only when three quarters of a third of the heap are full | Fixed binary rows in a file: about 90 MB/s of writeback beside the nodes' flushes |
| Garbage collection | One collection before the start, and no allocation for a request | A concurrent collector, whose threads take cores from the nodes |
| Compilation | The start of the tape is played twice against an echo endpoint in the process | Warming up on the cluster, which would change its state and hide its cold start |
| An unavailable gateway | A backlog for each lane | One cursor, which would stop the load on all gateways |
| A selector waits in whole milliseconds | The last millisecond is spent in minimal sleeps | Spinning, which takes one of a laptop's two cores |

## Its ceiling

`replay --echo` on a tape of `generate --preset tidemark --rate 345000 --duration 15`, with the history recorded, on a
32-core virtual machine at a load average of 40 to 50. One run each. `send` is the generator's own lateness.

| Options | Requests/s | Warm-up | Send p50 / p99 / max, ms | Round trip p99, ms |
|---|---|---|---|---|
| `--threads 2` | 695,000 | no | 0.13 / 1.52 / 45.7 | 16.9 |
| `--threads 2` | 695,000 | yes | 0.13 / 0.47 / 3.3 | 1.6 |
| `--threads 8 --speed 4.5 --send-interval-us 200` | 3,130,000 | yes | 0.21 / 54 / 70 | 65 |
| `--threads 6 --speed 6` | 4,170,000 | no | 53 / 409 / 428 | 424 |

`-Xlog:gc` showed no collection after the start in the two runs that had it on. At 3.1 million requests/s the rate is
sustained, but the round trip's p99 by second was 51, 75, 5.9 and 3.9 ms. The cause of those first two seconds has not
been isolated, so check `send_latency_us` at such rates, or use several processes.

## Knowing when the last fill has arrived

An accepted order may still be on its way to the engine when the last request is answered, and a quiet period cannot
tell that from an engine's failover. The replay instead waits until the gateways' channels have been empty, then the
engines', and then until it has received each gateway's events up to the position that the gateway reports.

The first version always ran into its 5 s timeout: acknowledgements are logged only together with another entry, so an
idle group's replicated backlog never reached zero. A leader now subtracts what it knows to be acknowledged.

## Its CPU time

3.4 µs a request at an eighth of the full size (6 gateways, 37,500 orders/s, 20 s), at a load average of 60. No collection ran during the tape.

| Share | Where |
|---|---|
| 41% | `write`, which on loopback includes the delivery to the node |
| 25% | Sleeping, `epoll_wait` and `read` |
| 9% | Recording the history |
| 5% | Histograms |

Two thirds are system calls, whose number the client library's pacing sets. Fewer writes or wake-ups would add to the measured latency, so the
time was not reduced. Storing only the fields of an event that differ from its request costs 4% of it, and cuts the memory
that is reserved for a request from 80 to 32 bytes (21.5 were used in a run of 10 s), so that ten minutes fit into a third of a 62 GB heap. The spool now spills when it is 15/16 full.

## Fewer threads

At full size, 950,000 requests/s, its seven threads took 3.7 cores. A profile at a similar rate for a gateway: `write` 54%, sleeping 16%, `epoll_wait` and `read` 9%, and Java code 20%.
So no change of its code can save more than a fifth. A thread that is not saturated sleeps between its polls, and writes as often as the client library permits.

| Threads | Cores | Send p99, ms | Accept p50 / p99, ms | Stolen cores |
|---|---|---|---|---|
| 4 | 3.5 | 0.51 | 2.50 / 8.17 | 0.13 |
| 2 | 2.0 | 1.01 | 3.41 / 12.7 | 0.73 |

That is one run each. The default is now three threads for a cluster at full size. The reference systems keep their two, and 1,000 connections their seven. The library's pacing is unchanged, and every wait counts as latency.

## The wall time of a run

Not shortened. An audited run of 20 s took 89 s: 9 s to generate and prepare the tape, 25 s for the nodes' start and warm-up, 24 s for the tape and its last events, and 26 s for the audit.
The audit took 360 CPU seconds: the logs 131, garbage collection 49, decoding the history twice 44, its checker 36, the compiler 33 and the false rejects 46, of which the ideal exchange's one thread has 12.
So the audit could at best be twice as fast without dividing the ideal exchange.
