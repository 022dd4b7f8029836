# B292: the Java client held a reducing replace back while earlier orders waited

**Found by** a tester, a model, as a lead beside [B230](b230-cancel-waits-in-client.md). A model reproduced it in the client's tests.

**Symptom.** With a full send window, a replace that only lowered the quantity waited for up to 3 s, during which the whole quantity could trade.

**Cause.** The fix of [B62](b62-cancels-behind-excess.md) queues every replace behind the waiting orders.

**Fix.** A replace passes them if it reduces both the confirmed terms and those of the client's previous replace, and no replace of its order waits.

**Tests.** `MemberClientTest.reducingReplacePassesTheOrdersThatWaitForTheWindow` failed before. `replaceThatMayAddATradeStaysBehindTheWaitingOrders` guards the order of the others.

**Cost.** Two more map operations for each replace.

## An order whose `accepted` the client has not seen

Its replace waited behind the orders of all accounts. The order of requests is promised only within an account, so a replace now waits only if a request of its own account does.
`replaceOfAnUnknownOrderPassesTheWaitingOrdersOfAnotherAccount` failed before. That costs two more map operations for each order in the client.

**Still open** within one account: `reducingReplaceOfAnEarlierClientsOrderPassesTheWaitingOrders` is expected to fail. The client alone cannot fix it. A replace to 9 lots is the same call whether an earlier client's order has 10 lots or 5.
In the first case it must pass the waiting orders, and in the second it must not. A query for the terms can be outdated by another session's replace, so a fix needs a request that the gateway applies only if it reduces.

## Fixed with `reduceOnly`

The client now sends such a replace at once with `reduceOnly`, and keeps its position in the backlog. It sends it again there only if the gateway found it to be no reduction. That test passes, and
`LoadShedderTest.reduceOnlyReplaceAppliesOnlyIfItLowersTheQuantity` covers the gateway. The first version could send both ([B832](b830-requests-that-wait-for-a-window.md)).
