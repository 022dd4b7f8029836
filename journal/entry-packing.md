# The bytes of log entries and snapshots

**Problem.** At full size an order of the default workload logged 393 bytes at each replica: 218 at its gateway, 140 at its engine and 35
at the ledger. That is 350 MB/s at 300,000 orders/s, and a sync's time grows with its bytes. SBE's fixed 8-byte fields are mostly zeros.

## Entries

The entries of a recorded run, 0.7 ms apart, each packed by itself. The times are for one byte of input, on an overloaded machine.

| Option | Gateway (711 B an entry) | Engine (2,083 B) | Ledger (1,543 B) | Pack, ns | Unpack, ns |
|---|---|---|---|---|---|
| LZ4 (aircompressor 2.0.3) | 58% | 59% | 41% | 2.2 to 2.6 | 1.0 to 1.1 |
| **Zero suppression** | 48% | 57% | 40% | 1.3 to 1.5 | 0.39 to 0.43 |
| Both | 47% | 53% | 34% | not timed | not timed |

The guess was that LZ4 would win, because messages repeat. But an entry is short, and its matches are runs of a few zeros, for which
LZ4 spends three bytes each. Unpacking takes about 0.17 µs for an order at each replica. Only the leader packs. The figure above is of a
loop over bytes; the committed code uses the masks of unpacking in reverse, and was not timed by itself.

Three limits counted bytes as a measure of work, and were halved: the bytes applied in one poll, the size from which an entry
indicates a backlog, and the snapshot interval. Keeping the interval would have halved the snapshots, but doubled the replay at a restart.

Two fault tests depended on unpacked sizes. One padded a command with zeros. The other floods a gateway until its log is trimmed. Raising
its order count was wrong: the slow client then fell behind both the event ring and the retained log, which ends its session by design.
The tests' retention shrank instead.

## Snapshots

The mean of a role at full size, 3 s after the open, from `benchmarks/run state-machines`:

| Version | Gateway | Engine | Shard |
|---|---|---|---|
| Start | 4.33 MB | 3.70 MB | 13.34 MB |
| Without the accounts of `exchange.bin`, and with positions as variable-length integers | 1.28 MB | 0.65 MB | 5.17 MB |

The accounts are 3.05 MB of each, so the positions gained 5.1 MB at a shard. Writing to memory took 9 to 13, 6 to 11 and 32 to 46 ms of CPU time
before, and 11, 4 to 7 and 31 to 36 ms after, which is within the noise. The accounts were copied in bulk, so the gain is in the disk and the network.

## A context for each term

**Problem.** [The disk stalled](disk-stalls.md) in every run of 60 s. A real run logged 243 bytes an order at each replica, in 9.8 messages:

| Part | Gateway | Engine | Shard |
|---|---|---|---|
| Messages, of which about 5 bytes each are SBE's header and the frame's length | 84 | 83 | 7 |
| Headers of request batches | 16 | | |
| Headers of channel records, and acknowledgements | 10 | 12 | |
| Headers of entries and log records | 19 | 10 | 1 |

| Option | Bytes an order | Verdict |
|---|---|---|
| Acknowledgements only for 4 KiB | No measurable change | They are 1% |
| Channel packets at most every millisecond | 3% fewer | Slower cancels |
| Three entries in flight instead of six | 6% fewer, at the same latency | **Four** |
| XOR with the previous message of the type in the same entry | 15% fewer, computed from the logs | An entry has only 20 messages of 7 types |
| Deflate of 2 MiB of a segment | 41% fewer | A segment would lose its offsets, which the write-ahead log and every reader use |
| **A context that lasts for the term** | 207 to 139 in `state-machines`, without the records' headers | Chosen |

The context has the latest message of 32 types and each channel's position (`PackingContext`). A leader's first entry clears it, and a snapshot holds it.
**An entry can no longer be read without its predecessors or a snapshot.** Every reader already replayed from one. The disk's writes fell from 495 to 350 MB/s.
The CPU time was within the noise of a shared machine; in a cluster the followers' applies took 6.6 cores against 6.2, with other features added meanwhile.

*Wrong guess:* the XOR of bodies matters. It saves little beside a client's id; the gain is in the headers.
