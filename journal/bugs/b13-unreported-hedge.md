# B13: a close undid a hedge that its gateway had not seen

**Found by** a tester, a model, with a gateway cut off from one engine.

**Symptom.** A resting sell completed a hedge, the member withdrew the freed margin, and then closed the long leg for nothing: a requirement of 5,000 on an equity of 1.

**Cause.** The shard freed the margin at its own copy of the fill, while the gateway still counted it as collected. Without a fault, a hedge that opened behind a resting close
had the same window: the reserve's claim competed with every other order and withdrawal.

**Fix.** The shard withholds the margin until the gateway has acknowledged the fill ([B2](b02-reserve-lent-before-fill.md)). The acknowledgement states what the fill
adds to the reserve, if the slice lacks it, and the shard grants that ahead of all requests (`ReserveGrant`). At constant marks a fill never raises the worst case, so the
money exists. If marks have raised it, the grant becomes pending margin, and a shortfall follows as for any other order.

A reclaim ends the withholding, so that a lost gateway blocks nothing. Its next epoch therefore takes no close of a hedge while the account has orders of the fenced one.

We rejected on paper a reserve that counts every live opening order as filled. It refuses orders that fit, and puts a search on the path of every opening order.

**Tests.** In `CloseFundingTest`: `marginOfAHedgeIsWithheldUntilTheGatewayHasItsFill`, `marginOfAHedgeGoesToARestingCloseAheadOfAWaitingWithdrawal` and
`fencedGatewayTakesNoCloseOfAHedgeBeforeItHasTheLastFills`. `HedgeCloseTest` expected the cancel of a close whose margin the fill had freed. It now expects that
close to stay with its reserve, and shows the cancel after a mark.

**Script.** The tester's `orders/close_ignores_unreported_hedge` passes.

**Cost.** Margin that a hedge frees is usable one commit later. While a gateway lacks a fill, orders and withdrawals that need that margin get `credit_unavailable`.
