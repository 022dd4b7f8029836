# B97: a busy QuickFIX/J lost its first orders at a daily restart

Found by a tester, a model, with the script `sessions/busy_restart_loses_queued_orders`, in my fix of [B33](b33-fix-one-true-response.md).

The gateway requested the client's messages from 1 only if the client's resend request was its first message, but an application's order can precede it.

Now the first resend request of a connection counts. The cutoff is that of the Logon, and the numbers that were applied since then are passed over, so the early order
has one response too. For the same reason, no other message ends the doubt about a gap that withholds a Logout.
`FixResentRequestTest.orderBeforeTheResendRequestOfARestartIsAppliedOnceLikeTheQueuedOne` failed before. The script passes.

## A connection that broke at once

That first fix remembered only the current Logon. If the early order was applied and the connection broke before the resend request, the next Logon took the early order's time as
the cutoff. The queued orders were refused, or ignored if they were over 241 s older. A break during the resend did the same to the rest of the queue.

The cause is that one time cannot describe requests that were applied out of their order. `AppliedRequests` now keeps the numbers and the last time of the requests of each connection,
until the client's next confirmation shows which sequence it is in. A resent request is passed over if it lies in such a range, and the cutoff covers only what came before. This replaces the skipped numbers.

`queuedOrderIsAppliedAlthoughTheFirstConnectionOfTheRestartAppliedALaterOne` and `restartThatIsInterruptedDuringItsResendAppliesEachOrderOnce` failed before.
`clientThatHasNotRestartedRepeatsNoUnconfirmedOrderOfAnEarlierDay` guards the other direction.

| Option that was dropped | Problem |
|---|---|
| Keep the first Logon's cutoff and numbers until a confirmation | An unconfirmed connection of the old sequence makes the gateway skip queued orders |
| Recognize the applied requests by `ClOrdID` | Some rejected requests leave no id, and could then be accepted |

The cost is a search of at most 16 ranges for each FIX request, usually one. After 16 connections that each apply a request and confirm nothing, the oldest range falls back to the cutoff.
