# B254: a shard that paused for its archive backlog fenced healthy gateways

**Found by** a tester, a model, in the fix of [B201](b201-pending-archive-segments.md), with the script `archive_backlog_fences_gateways`.

**Symptom.** With the archive volumes of both followers stalled, the shard fenced the gateways 10 s into its pause, which cancelled all resting orders.

**Cause.** The leader took no lease requests, but still had its own messages acknowledged. Its state machine saw responsive engines and silent gateways.

**Fix.** While a leader takes no messages, it logs every channel as stalled. The shard then follows the existing rule for one that is cut off.

**Test.** `ArchiveTest.shardThatTakesNoMessagesFencesNoGateway` had one fence before. The script passes.

**Cost.** During the pause the shard does not fence a gateway that is really lost.
