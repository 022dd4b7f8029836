# B164: with a small event ring, one member's bursts delayed another's orders

A lead of [S12](s12-client-signals.md), which a tester, a model, reproduced with the script `clients2/small_ring_blocks_cancels`: with 1,024 events in the ring, a quiet member waited for up to 3.4 s.

**Cause.** The entries that are applied between two polls can have more events than the ring. Every session then fell off it, however fast its client read, and took no request until the log had been replayed for it.

**Fix.** Before the ring overwrites events, a session whose connection has room passes over those of other members, and copies up to 1 MiB of its own. The input budget counts the copies.

**Test.** `EventDeliveryTest.burstBeyondTheRingDelaysNoClientThatReads` failed before. The script passes: with a ring of 256, the longest wait was 0.2 s instead of 2.3 s.

**Rejected.** Sending during the apply: the same entries may have revoked the token. A higher minimum of the setting: no size is above every burst.

**Limit.** A member whose own events exceed the ring and 1 MiB between two polls still waits for a replay.
