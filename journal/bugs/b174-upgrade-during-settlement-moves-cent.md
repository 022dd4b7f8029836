# B174: an upgrade from 0.1.0 during a settlement moved a cent to the next day

**Found by** a tester, a model, with the script `upgrade_during_settlement_moves_cent`.

**Symptom.** Day 1 settled at -15.63 and +15.62, and day 2 paid the cent without a trade, so the audit failed.

**Cause.** Fractions of a cent are [carried](../lot-value-rounding.md) when a settlement begins, and 0.1.0 had begun this one.

**First fix, incomplete.** A shard also carried them to shard 0 in a new leader's first entry during a settlement. On several shards, shard 0 could settle before a fraction reached it,
and a shard that had settled before the upgrade sent none.

**Fix.** A shard that is settling at the upgrade waits for a `FractionCollection`. That message takes the rest of each shard in index order, and returns to its origin.
Channels keep their order, so the first collection gets the whole sum. A shard without members starts none.

**Rejected.** A collection at every failover would need no `onUpgrade`, but a cut link between any two shards could then stop an ordinary settlement.

**Test.** `ProfitFractionsTest` has all seven sets of three shards that can have settled before the upgrade. Each failed without the fix, as did the former expected failure.
The two older tests now call `onUpgrade` before their change of leader, as an upgrade does. The script passes three times, and once more on two shards.

**Cost.** One message for each shard in turn, once, and only in an upgrade during a settlement. One field in a shard's snapshot.

**What no fix can change.** A statement that 0.1.0 has issued is final. If its rounding left whole cents within one shard, they are paid on the next day, as after any day that 0.1.0 settled.
Paying them through another shard would give them to other members.
