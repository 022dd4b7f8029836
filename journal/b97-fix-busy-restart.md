# B97: a busy QuickFIX/J lost its first orders at a daily restart

Found by a tester, a model, with the script `sessions/busy_restart_loses_queued_orders`, in my fix of [B33](b33-fix-one-true-response.md).

The gateway requested the client's messages from 1 only if the client's resend request was its first message, but an application's order can precede it.

Now the first resend request of a connection counts. The cutoff is that of the Logon, and the numbers that were applied since then are passed over, so the early order
has one response too. For the same reason, no other message ends the doubt about a gap that withholds a Logout.
`FixResentRequestTest.orderBeforeTheResendRequestOfARestartIsAppliedOnceLikeTheQueuedOne` failed before. The script passes.

Still open, with a test that is expected to fail: if the Logon has exactly the expected number, that early order is applied and the connection then breaks before the resend request, then the queued orders are taken for old ones: they are refused, or ignored if they are over 241 s older.
