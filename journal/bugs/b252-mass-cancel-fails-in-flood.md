# B252: in a flood, `cancelAllOrders` sent the whole backlog and then failed as not sent

**Found by** a tester, a model, in the fix of [B230](b230-cancel-waits-in-client.md), with the script `mass_cancel_fails_in_flood`.

**Cause.** New orders could fill the backlog to the capacity of the core's queue. The mass cancel moved them all there, and found no slot. A cancel failed the same way after the backlog's timeout.

**Fix.** The core's queue to a gateway has twice the capacity, of which new orders may take half. A mass cancel sends only the waiting requests of its own account.

**Tests.** `MemberClientTest.massCancelIsSentAlthoughOrdersHaveFilledTheQueue` and `massCancelPassesTheWaitingOrdersOfOtherAccounts` failed before. The script passes.
`fullQueueAndClosedClientReportWhetherTheRequestWasSent` expected one order to keep a cancel out. It now checks both limits.

**Cost.** A mass cancel scans the backlog, and its account's orders overtake those of other accounts.
