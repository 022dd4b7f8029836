# One entry through its commit

A gateway's commit fell from 1.8 to about 1.15 ms on a quiet host, and the accept p50 from 2.9 to about 2.0. **The target of 0.7 ms is missed**, and the nodes use
4 more cores, for polling. Those figures are of the last layout but one; [the final one](#how-many-loops) has fewer runs. [The earlier attempts](commit-path.md) changed one step at a time without a trace.
The followers' own loops worsened the p99, and [were removed](disk-stalls.md#loops).

All runs had 300,000 orders/s, seed 302, three nodes on a virtual 32-core AMD EPYC, and no audit. A temporary build stamped each entry at ten points on all three
replicas for 45 ms of every 500, and changed its variant every 500 ms. A figure is the median of 3 to 13 such periods of one run, so differences under 20% mean nothing.
Most hosts had 1 to 9 cores stolen. The tracer was not kept.

## Where the time goes

The path through the follower that acknowledged first, in µs. No quiet host was traced before the change.

| Wait | Before | Early send | And the disk's core | And followers' loops | The same, quiet |
|---|---|---|---|---|---|
| Stolen cores | 3.5 | 3.5 | 3.5 | 1.0 | 0.3 |
| Append to the socket write | 479 | 31 | 29 | 16 | 15 |
| The follower reads it, and passes it to its log | 430 | 378 | 335 | 62 | 65 |
| The earlier sync | 1,340 | 999 | 536 | 560 | 177 |
| Its own sync | 2,172 | 1,888 | 1,011 | 1,016 | 432 |
| The follower notices, and writes the acknowledgement | 824 | 293 | 313 | 49 | 43 |
| The leader reads it | 411 | 232 | 268 | 201 | 164 |
| The second copy | 862 | 363 | 184 | 190 | 32 |
| The leader starts to apply | 1,068 | 1,031 | 510 | 369 | 216 |
| **Commit** | 8,148 | 5,821 | 3,152 | 2,413 | 1,131 |
| Accept p50 | 9,280 | 7,130 | 5,150 | 2,910 | 2,000 |

The first three columns alternated in one run. The rows are medians, so they do not add up exactly.

- **Early send** (d24278aa). A loop appends, acknowledges and writes its sockets for all replicas before any of them applies. All columns already wake a loop
  once for a sync, and poll only the channels that had an event; those two were not timed alone.
- **The disk's core** (46047e05). Every request woke two idle virtual cores: that of the interrupt, and that of the log. Three threads that write 24 KiB and sync took 210 to 390 µs on
  the interrupt's core, and 250 to 860 on cores of their own. *Wrong guess, made twice:* that core is slower. The load generator avoided only claimed cores, so it ran there. The core is now claimed.
- **Followers' loops** (46047e05, f3b57c02). A follower waited twice for a loop that applied. This is only a placement, so no replica has a second thread, and the protocol is unchanged.
  `LeaderBalancer` has no work in that layout, and a healthy run had no change of leader unless cores were stolen.

What remains is 1.5 syncs (57%), two waits for the leader's loop (34%) and the hops (11%). The applies of one sync arrive as one burst, and an iteration of 170 µs has about 15 socket calls.

## How many loops

| Layout of a node | Result |
|---|---|
| Gateways: 2 for leaders, 1 for followers | The leaders' loops were saturated: p50 5 to 7 ms, with 0.9 cores stolen |
| 3 and 1; engines 1 and 1; the shards' loop pinned too | Left 10 cores for 9.5 cores of other work. Not judged, because the load generator shared the disk's core |
| 3 and 1; engines on 2 mixed loops (46047e05) | The quiet column above. **After a node's loss the followers' loop led 8 gateways, and collapsed** |
| **3 for gateways' leaders, 1 for engines', 2 for all their followers** (f3b57c02) | A followers' loop takes over the load of one leaders' loop |

One node killed after 6 s of 12, in ms:

| Layout | p50 | p99 | Rejects | Stolen cores |
|---|---|---|---|---|
| Mixed loops | 3.43; 3.45 | 62; 27 | 5; 8 | 0.01; 0.03 |
| One followers' loop | 2.98 | 1,445 | 212,110 | 0.01 |
| Two | 2.98; 2.07 | 109; 36 | 22; 130 | 0.91; 0.01 |

Without a failure, the final layout ran once beside the old one, for 15 s and before the load generator's move below. It had a commit of 1.72 against 1.83, a sync of 0.59 against 0.44, a p50 of 2.49
against 2.93, and a p99 after the first second of 10.9 against 7.1, with 0.36 cores stolen against 0.03. A traced run with 0.75 stolen had a p50 of 3.1. **So its gain on a busy host is not established.**
More cores were often stolen in its runs than in the old layout's. The untested guess is that polling on more cores causes that.

The last layout puts an engine's leader beside gateways' followers until the node returns. It was not timed on separate hosts.

## Without a clear gain

| Variant | Commit, µs, against the same run's base | Kept |
|---|---|---|
| Engine loops poll | An engine's 915 to 1,050 against 1,280; a gateway's unchanged | If pinned |
| Checkpoints of 1.5 MiB instead of 0.5, one writer | 1,357 against 2,413. *Biased:* the variant deferred its writes to the next one | 1 MiB, not timed alone |
| One segment request at a time | 1,561 against 1,235; 2,181 against 2,413 | No |
| Segment requests of 32, 64 or 256 KiB | Worse in three runs of four | No |
| An idle-priority thread keeps the disk's core awake | 1,675 against 1,235; 1,590 against 2,413 | No |
| A scheduler slice of 100 µs for the logs | Better on busy hosts, 1,902 against 1,235 on a quiet one | No |
| Four entries in flight instead of six | 1,187 against 1,131, with 27% fewer entries | No |
| Channel packets wait for the next iteration's write | 1,128 against 1,186; 1,186 against 1,182 | No |
| Channel acknowledgements logged every 10 ms | 1,226 against 1,131, and as many bytes | No |
| Gateway loops block instead of polling | 1,550 against 1,131 | No |
| Followers' applies at idle priority, or with long slices | Within the noise | No |
| Reno instead of BBR | The hops were as long, in another run | No |

*Mistake:* a variant that skipped the segment writes damaged the replicas, which voided three runs.

## Collections, the compiler and the first second

A selector boxes the descriptor of each ready socket, which was a third of a node's allocation; `AutoBoxCacheMax` ends that. A node still allocates 25 MB/s, so it collects
about every 90 s. With a young generation of 700 MiB and six threads, a collection copied 220 MB in 35 to 43 ms, so **the pause remains**: it follows the growth of the state.

A gateway's CPU time in `state-machines`, in ns an order, with eight JVMs at once:

| Flags | First set | Second |
|---|---|---|
| The JVM's trap limits | 5,227 | 4,671 |
| **No traps** | 7,268 | 6,231 |
| And `InlineSmallCode=5000`, `FreqInlineSize=500`, `MaxInlineSize=70` | 5,790 | 5,523 |
| `-UseInterpreter`, which prunes no branch | 5,741 | 5,898 |

In a cluster the larger inlining limits saved 4% of the applies, and the first second had a p99 of 72 ms against 23. With traps it had 1,130. The flags stay.

The load generator left the pinned cores only after its tape had started and it had sampled every replica. It now leaves first (50ce333f). The first second's p99 had been 23 to 313 ms with
followers' loops on hosts with under one stolen core, against 23 to 42 without.
