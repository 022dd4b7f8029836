# B251: the Java client sent a waiting order, but held its cancel behind later orders

**Found by** a tester, a model, in the fix of [B230](b230-cancel-waits-in-client.md), with the script `cancel_waits_behind_later_orders`.

**Symptom.** During a shard's stall the order was accepted, its cancel stayed in the client for 1 s, and the order traded.

**Cause.** The cancel of a waiting order joined the end of the backlog.

**Fix.** It is attached to its order's entry, and is sent directly behind it.

**Test.** `MemberClientTest.cancelOfAWaitingOrderFollowsItAheadOfLaterOrders` failed before. The script passes.

**Cost.** An empty list for each new order.
