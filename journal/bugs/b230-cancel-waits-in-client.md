# B230: the Java client held a cancel back while earlier orders waited for credit

**Found by** a tester, a model, in the fix of [B62](b62-cancels-behind-excess.md), with the script `cancel_waits_behind_parked_orders`.

**Symptom.** During a shard's stall of 0.9 s, with over 1,024 orders parked, the cancel of a resting order took 1 s, and the order traded meanwhile.

**Cause.** The send window counts parked orders as in transit, and every request waited behind the first order that did not fit.

**Fix.** A cancel passes the waiting orders unless its own is among them. A mass cancel sends them, and then itself. Sending them for every cancel was rejected: it would undo the window in a flood.

**Tests.** `MemberClientTest.cancelOfASentOrderPassesTheOrdersThatWaitForTheWindow` failed without the fix. The test of the mass cancel guards its order only; nothing tests its delay.
`overloadRefusesTheOrdersAheadOfACancelButNoFirstClose` now cancels a waiting order, so that its cancel still follows the flood. Its assertions are unchanged.

**Cost.** A map entry for each new order while it is in the backlog. [B292](b292-reducing-replace-waits-in-client.md) extends this to reducing replaces.
