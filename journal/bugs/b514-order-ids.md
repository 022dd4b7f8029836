# B514 and B591: state that outlived its trading day

**B514.** One order id of 2^63 - 1 blocked an account for good, and the rejection did not say why.

Resetting the highest id at the settlement is not enough. The old day's orders can still be live at the gateway, whose index and list of an account's orders need distinct, ascending ids.
So the ids restart lazily: when an id is too low, no order has been accepted since the settlement, and none is live. That runs only on the path to a rejection.
Retransmissions are unaffected, because requests are identified by their own ids. FIX orders have negative ids, which never restart.

The highest id travels in the rejection's `tradeId`, which was 0. A new field would have lengthened every event by 8 bytes.
A history shows no settlement, so the audit checks repeated ids in the log, which the history must match. The verifier uses its file of changes.

**B591**, a suspect from reading the code, was real. After a failover, a gateway keeps an order whose forwarded cancel it lost for 5 s. Positions expire only after their contract's orders have ended,
so an expired position stayed at the gateway for those 5 s, without any partition. The audit even reported the difference. A settlement now ends those orders at once,
also if their removal arrives later. `ForwardedCancelTest.lostCancelDelaysNoExpiryOfAPosition` failed in both orders of arrival.
