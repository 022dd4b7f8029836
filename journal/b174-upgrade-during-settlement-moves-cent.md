# B174: an upgrade from 0.1.0 during a settlement moved a cent to the next day

**Found by** a tester, a model, with the script `upgrade_during_settlement_moves_cent`.

**Symptom.** Day 1 settled at -15.63 and +15.62, and day 2 paid the cent without a trade, so the audit failed.

**Cause.** Fractions of a cent are [carried](lot-value-rounding.md) when a settlement begins, and 0.1.0 had begun this one.

**Fix.** A shard also carries them in a new leader's first entry during a settlement, which includes the first entry after an upgrade. At any other time there is none to carry.
A statement that 0.1.0 has already issued is final, so if shard 0 has settled before another shard's fraction reaches it, that fraction still goes to the next day. No cash is lost.

**Test.** `ProfitFractionsTest.settlementThatTheFirstReleaseBeganConservesCash` failed without the fix.
`settlementConservesCashIfOnlyShardZeroSettledBeforeTheUpgrade` shows the remainder, and is expected to fail.
