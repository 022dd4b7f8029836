# B970 to B972: FIX connections that closed silently, and reports of other accounts

| Id | Problem | Fix | Test in `FixConnectionTest` |
|---|---|---|---|
| B970 | `benchmarks/run fix` ended with "a gateway has closed" its connection, and no node logged why | The load generator writes each Logon at once. A node logs a FIX connection that it closes for memory | `socketWithoutMemoryLogsWhyItCloses` |
| B971 | A resend, or a Logon with `141=Y`, delivered the stored reports of an account that the user had lost since | The connection replaces them with gap fills | `storedReportsOfALostAccountAreReplacedByGapFills` |
| B972 | A reject without an account event went to all of the member's drop copies. That of a repeated `ClOrdID` has the first order's account, price and filled quantity | It goes to the drop copies whose user sent it or has its account | `dropCopyGetsNoSessionRejectOfAnotherAccount` |

**B970.** *Wrong guesses: a handover by the leader balancer, the limit of 512 unauthenticated connections, and an overload.* The run ended before its first order.
The generator opened 220 connections to each gateway, and wrote their Logons only afterwards. Each is charged 96 KiB in the node's pool for connections without a token, which
evicts the oldest. So no logged-on session was dropped. Behind that the generator failed on the BusinessMessageReject for a cancel of an order whose status was no longer retained, and it confirmed no report.

**B971.** Removing the reports from the store when the user changes would take time linear in the store, inside one entry. The connection instead checks the account in each report's `OrderID`,
and only for a user with a list of accounts. The binary protocol also filters when it sends. The reports return if the user gets the account back.
