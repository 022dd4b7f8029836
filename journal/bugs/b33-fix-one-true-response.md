# B33: false and missing responses to FIX orders

Found by a tester, a model, with the scripts `fix/poss_resend_gets_previous_day_status` and `fix/daily_restart_refuses_new_orders`, which pass now. The third
case is from [FIX retention](../fix-retention.md).

| How it showed | Cause | Fix |
|---|---|---|
| A `PossResend` order got the status of yesterday's order with its id | No test of the trading day | With another account, contract or side it is a new order. Otherwise it gets a BusinessMessageReject, as does one whose `TransactTime` precedes the settlement |
| The daily restart refused new orders | The cutoff was the whole second of the Logout | It is the time of the last applied request, in microseconds |
| Orders that a restarted engine queued below the expected number got no response | Its Logon looked like a continuation | Its resend request from 1 shows the restart, and the gateway requests from 1 too |
| After a low Logon, each accepted order also got a BusinessMessageReject | Old requests were refused, not ignored | One from before the cutoff is ignored if its id is known, or if it is older than the last request by more than any permitted clock step |

`FixResentRequestTest` shows all four, and failed before. QuickFIX/J and QuickFIX C++ each had 20 queued orders accepted in order on real nodes.

Returning yesterday's status for equal terms, as the tester suggested, was dropped: a client that numbers its orders from 1 each day may well repeat
the terms too. The gateway cannot tell the two apart, so it says that.

## Cost

A `PossResend` across a settlement is refused, and the client must ask for the status. If its id has been evicted and it has no earlier `TransactTime`, it is a new order, as P111 permits.
