# B292: the Java client held a reducing replace back while earlier orders waited

**Found by** a tester, a model, as a lead beside [B230](b230-cancel-waits-in-client.md). A model reproduced it in the client's tests.

**Symptom.** With a full send window, a replace that only lowered the quantity waited for up to 3 s, during which the whole quantity could trade.

**Cause.** The fix of [B62](b62-cancels-behind-excess.md) queues every replace behind the waiting orders.

**Fix.** A replace passes them if it reduces both the confirmed terms and those of the client's previous replace, and no replace of its order waits.

**Tests.** `MemberClientTest.reducingReplacePassesTheOrdersThatWaitForTheWindow` failed before. `replaceThatMayAddATradeStaysBehindTheWaitingOrders` guards the order of the others.

**Cost.** Two more map operations for each replace.

**Still open.** The replace of an order whose `accepted` this client has not seen still waits.
`reducingReplaceOfAnEarlierClientsOrderPassesTheWaitingOrders` is expected to fail.
