# The speed of what users call

The goal: 1,000 connections, TLS, FIX and `MemberClient` each within twice the p99 of the headline, which has one connection for each gateway. **Only TLS met it**, and [a later run](../docs/performance.md#variants) did not confirm that.

## What the profiles showed

These profiles are of 8 gateways on a busy machine, so the shares are a guide. No change was timed by itself at full size.

| Interface | Cause | Share before | Change |
|---|---|---|---|
| FIX, 220 sessions a gateway | Each iteration polled every socket, and read the wall clock for each | About 25% of a loop | `PollQueue` polls a connection only at its request or deadline |
| | Each entry summed the stores of all sessions about ten times, and each eviction searched them again | 13% of a loop, and 28% of a follower's applies | One check for a number of messages that grows with the sessions: 5% and 15%, most of it now the evictions themselves |
| | A regular expression checked each timestamp | 4% of a follower's applies | A loop |
| 21 binary connections a gateway | Polling them, and each reading all members' events | 12% of a loop, against 29% for their `read` and `write` | `PollQueue`, and `EventStream` wakes a subscription only for its members |
| `MemberClient` | All pending requests were scanned for timeouts every 50 ms, so a backlog fed itself | 35% of its threads in a backlog | No scan before the earliest timeout: 1 to 3% |
| | Each iteration visited all 48 gateways four times, each request passed the backlog's tables, and each price was formatted as text | Not separated | Only active gateways, a direct path, and arithmetic |
| | The benchmark ran it without a warm-up, and on the cores of the nodes' pinned loops | Those loops waited for 4 cores | Both fixed in the benchmark |
| TLS | AES-GCM and `SSLEngine` | A quarter of the time for sockets, so about 8% of a loop | None |

*Wrong guess: polling is the main cost of 1,000 connections.* A connection with 300 requests/s shares no packets, so each request costs two writes and two reads, and a write on loopback takes about 6 µs.

## At full size

Seed 414, tapes of 8 to 20 s, one run each. Only the headline was audited. Times are in ms.

| Commit | `benchmarks/run` | p50 | p99 | p99.9 | Rejects | Load generator's cores | Stolen cores |
|---|---|---|---|---|---|---|---|
| a3495258 and B973 | `load` | 2.50 | 8.17 | 16.8 | 7 | 3.5 | 0.13 |
| | `load --tls` | 2.53 | 12.3 | 30 | 5 | 3.7 | 0.01 |
| | `load --clients 21`, with 4 threads | 8.84 | 29.1 | 40 | 9 | 4.0, saturated | 0.01 |
| | `fix --rate 60000`, with 1 thread | 1,562 | 6,459 | 7,008 | 6 | 1.0, saturated | 0.02 |
| | `fix --protocol java --clients 21` | No result within 80 s | | | | 10.0 | 0.00 |

The [earlier figures](measurements-48039e76.md#variants) had another layout of the loops, another window and more stolen time, so the differences are not the gain of these changes alone.

## What stands in the way

- **FIX** takes about 9 µs a message on each of three replicas, besides the gateway's own work. The 950,000 requests/s of the full size would need 25 more cores. The profile is flat:
  parsing, tables of `ClOrdID`s, their eviction and the encoding of reports, mostly as cache misses. Followers would have to stop encoding reports, which a failover would then have to make up for.
- **`MemberClient`** has one I/O thread, and the largest market maker sends over half of all requests. That leaves it 2 µs for a request, its event and the system calls. The 21 clients took 7 cores, beside the nodes' 24.
- **1,000 connections** need more cores for the load generator than one machine has left. Separate hosts were not measured.
