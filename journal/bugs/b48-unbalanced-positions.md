# B48: a settlement created cash on the generated exchange

- **Found by** a tester, a model, with the script `ledger/unbalanced_positions_create_cash`.
- **Symptom.** One settlement of the README's exchange, without a trade, raised the members' total cash by 1,002,801.70.
- **Cause.** `generate` drew the side of each carried position at random, so the long and short lots of every contract differed. Nothing said so.
- **Fix.** `generate` adds the member `COUNTERPARTY`, which carries the difference and sends no order. Other unbalanced directories still load, since a cluster may serve
  only some of an exchange's members. `cluster start` and `cluster init` warn, and each settlement's detail names the contracts until they have expired.
- **Tests.** `WorkloadGeneratorTest.everyContractCarriesAsManyLongAsShortLots`, `UnbalancedPositionsTest` and `ClusterCommandTest.unbalancedPositionsAreLoadedAndNamed`. The script passes.
- **Cost.** A generated exchange has one more member and account than its options say.
- **Dropped.** Changing the sides of the drawn positions. It changes every tape, equity and open interest, and with them all recorded figures and the workloads of the
  policy tests. With the added member those stay as they were.
