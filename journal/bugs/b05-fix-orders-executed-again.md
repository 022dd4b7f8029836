# B5: a stock FIX engine's filled orders executed again

Found by a tester, a model, with the script `fix/replaced_session_executes_orders_again`: after its session was replaced and a day
was settled, an engine with its old store was long 100 lots instead of 50.

## Cause

A replaced session came back as a new one that expected number 1, so the gateway requested all of the engine's messages, and the
settlement had dropped the `ClOrdID`s. A restored backup has the same effect: the gateway requests numbers that it once applied.
The engine first refuses each Logon as too low, but every attempt raised the gateway's numbers until one passed.

## Fix

- A replaced session keeps both sequence numbers, and continues when its client returns. Beyond 1,024 such sessions the oldest is
  removed, and its latest request time becomes the member's cutoff for the resent requests of new sessions.
- A client that refuses the gateway's Logon, or whose `NextExpectedMsgSeqNum` is too high, is ahead. Every resent request from before that moment gets a BusinessMessageReject.
- The first fix relied on such signs for a restore too, and failed: see [B95](b95-fix-restore-repeats-orders.md).

`FixResentRequestTest` shows each case, and failed before. The script passes. A restore of real nodes was also run with QuickFIX/J and
QuickFIX C++, with the gateway behind and ahead of the client's expected number: no order was repeated, and no fill was lost.

## Cost and limits

After a mismatch, an order that the client had only queued is refused too: never wrongly accepting wins over P29.

## Options that were dropped

| Option | Problem |
|---|---|
| Refuse resent requests older than the last settlement | A restore within the day repeats orders |
| Refuse all resent requests of a new session | Refuses the orders that an engine queues before its first Logon |
| Take a connection that ends without a message behind its Logon for a refusal | Common in a failover, whose orders in flight would be refused |
