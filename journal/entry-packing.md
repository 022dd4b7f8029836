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
