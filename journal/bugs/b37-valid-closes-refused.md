# B37: valid closes were refused

**Found by** a tester, a model.

**Symptom.** A close with a funded reserve and an unfunded loss got `insufficient_funds` instead of price protection. With its shard stopped for 6 s, a rich member could not close one lot of a hedge.

**Cause.** The denial of the reserve plus the loss also counted against the reserve alone. And every claim of funds needed a lease.

**Fix.** A denial holds only for the refused amount and larger ones, so the close claims its reserve next. A close that the idle slice covers needs no lease: the slice is the gateway's until every
engine has fenced it, and those engines refuse the order.

**Tests.** `CloseFundingTest.closeWithAFundedReserveAndAnUnfundedLossGetsPriceProtection` and `idleSliceFundsACloseWhileTheShardIsStopped`.

**Scripts.** The tester's `orders/close_with_unfunded_loss_rejected` and `orders/hedge_close_rejected_while_shard_is_stopped` pass.

**Failed fix.** The first version kept the flag of the second wait after that claim was denied too, and so responded twice. `DelayedChannelPropertyTest` found it at seed 182.

**Cost.** Such a close takes a second round trip. With the shard stopped, a close that needs more than the slice is still refused, because no one can vouch for the funds.
