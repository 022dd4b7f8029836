# B62: cancels wait behind the excess of an overload

Found by a model in the measurements of `overload.md`. **Partly fixed**, for `MemberClient`. `OverloadTest.requestsStayTimelyWhenTheRejectionsAloneExceedTheGateway` shows what is left.

**Cause.** A client's requests are one numbered stream, and each rejection is logged. Once the excess takes longer to reject than to send, the backlog in the socket and the client grows, and a cancel
in that stream waits for all of it. In the Java client, the backlog also filled the queue, so most cancels were not sent at all.

**Fix.** An order can be left out only before it has a request id. `GatewayBacklog` therefore holds requests back in their order, while `SendWindow` has 0.4 s of them in transit. Once the gateway
reports an overload, the orders that do not fit fail as not sent. Only a [cancel](b230-cancel-waits-in-client.md) overtakes, and one that has an id is delivered as before.

**Tests.** `MemberClientTest.overloadRefusesTheOrdersAheadOfACancelButNoFirstClose` and `SendWindowTest`. Two further cases of `MemberClientTest` cover a retraction and a close while orders wait.

**On real processes.** Six clients each placed 100,000 orders/s and 10 cancels/s for 15 s, at one gateway of three cold nodes. The machine was shared, with a load average of 22 to 44 on 32 cores.

| Client | Runs | Cancels of 900 that failed or timed out | Longest cancel in the first second | In the last 5 s |
|---|---|---|---|---|
| Before | 3 | 343, 859, 880 | Over 10 s | Over 10 s in two runs, 0.2 s in one |
| Refusing only after the first rejection | 1 | 250 | Over 10 s | Over 10 s |
| With the window | 3 | 0, 0, 9 | 3.4 to 7.1 s | 0.13 to 0.97 s |

**What failed.** The second row had no window. The queue had filled before the gateway's first rejection, and took up to 10 s to drain.

**Cost.** A burst of over 1,024 orders enters in steps that double with each round trip. If 1,024 consecutive orders are all parked at the gateway, the orders behind them wait for a response, or pass at 50 a second.
In an overload, an order can fail without an event.

## The wait before the first rejection

Since B230 a cancel passes the backlog. What remained of its wait was the rule that sent the whole backlog after 3 s, so that the gateway would see the overload. Two rules replace that:

- While the gateway gives 1,024 responses in 0.4 s, an order waits up to its request timeout. A single burst is only delayed, and cancels keep passing it.
- An order that finds the queue full while another has waited for 2.5 s starts the refusals. No single burst does that, and the gateway need not reject first.

`SendWindowTest.orderWaitsUpToItsTimeoutOnlyWhileTheGatewayDrainsTheWindow` and `queueThatStillOverflowsAfterALongWaitStartsTheRefusals` pin both. [B253](b253-cancels-in-lasting-overload.md) has the figures.

## Still open

- `MemberClient` still sends its whole backlog when the gateway's leader is silent, or after 3 s with few responses and no full queue. A cancel then waits behind it.
  Such a backlog may be a stall or a single burst, which must only delay.
- FIX engines, `ClientCore` and other binary clients can still queue without a bound. No node can fix that: the cancel is in the sender's memory, and TCP delivers it only after the orders ahead.
  A cheaper rejection only raises the rate at which this starts.

A cancel on another connection of the member does not wait for the flood (B52), and neither does a cancel-all at the engines.

**An attempt for the silent leader.** `GatewayBacklog` kept its orders while the session was unresponsive, and the 51 cases of `MemberClientTest` passed. It was not kept: the backlog is still sent after 3 s, and every failover under load would
restart at a window of 1,024 requests. That cost was not measured.

## With granted windows

[Flow control](../flow-control.md) replaced `SendWindow`. `MemberClient` and `replay` no longer send their backlog to a silent or slow leader. `OverloadTest.requestsStayTimelyAtTwentyTimesTheCapacity` has cancels within 250 ms.
The case of a client without a window stays open.
