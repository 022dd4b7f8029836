# B42: a withdrawal was refused for good at stale figures

**Found by** a tester, a model, with the script `ledger/withdrawal_refused_at_stale_figures`.

**How it showed.** A member closed its position while its shard was down. With the engine's feed still stale, a withdrawal of half its cash got `insufficient_funds`, as did every retry.

**Cause.** Only a covered withdrawal probed the engines.

**Fix.** A refusal also waits for the fills and marks that the engines had committed when the withdrawal arrived. An amount above the cash is still refused at once.

**Test.** `StaleFeedTest.withdrawalIsNotRefusedAtFiguresThatLackAClose`. The script passes.

**Cost.** A refusal takes a round trip to the engines. With one of them stopped, it becomes `credit_unavailable` after 30 s.
