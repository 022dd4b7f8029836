# B98: an interrupted first Logon got the queued FIX orders refused

Found by a tester, a model, with the script `sessions/interrupted_logon_refuses_queued_orders`. My first fix of [B5](b05-fix-orders-executed-again.md) caused it.

It took a resend request below the confirmed number for a sign of a restore. Moving the reports behind a second Logon raises that number, so an honest request met the test.

The test is removed, because [B95](b95-fix-restore-repeats-orders.md) needs no sign. `FixResentRequestTest.interruptedFirstLogonLeavesTheQueuedOrdersValid` failed before. The script passes. There is no cost.
