# B89: an upgrade after a crash left the open interest wrong for good

**Found by** a tester, a model, with the script `upgrade_omits_fills_in_transit`.

**How it showed.** Fills of 600 lots were in a channel when 0.2.0 was killed. After the upgrade and a settlement, 20 lots of an idle month still moved the front month.

**Cause.** A shard sent its positions in its first entry, before those fills arrived, and the engine counted from zero.

**Fix.** The engine asks. Its query follows its fills in each channel, so all shards sum their positions at the same trade, and the engine corrects its count by the difference at that trade.

**Test.** `OpenInterestTest.fillsInTransitAndFillsDuringTheRecountCountOnce`. The script passes.
