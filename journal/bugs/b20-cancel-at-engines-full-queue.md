# B20: `cancelAtEngines` succeeded, but left 60,000 orders live

- **Found by** a tester, a model, with `clients/cancel_at_engines_full_queue`.
- **How it showed.** With the gateway paused and the client's queue full, the call returned normally. The orders in the socket were accepted later, and traded.
- **Cause.** The client relied on a mass cancel behind those orders. A full queue refused it, and the failure was discarded. Even when it was queued, an
  order could trade before it: the engines stop cancelling once the gateway acknowledges their notice, and an order can arrive after that (B69).
- **Fix.** The client sends no mass cancel any more. Its request to the engines names the request ids that it has written to each gateway. Each engine passes
  that on before its notice, and the gateway refuses those orders (`RetractedOrders`). So the engine cancels an order that precedes the acknowledgement,
  and the gateway refuses one that follows it.
- **Tests.** `MemberClientTest.cancelAtEnginesRetractsTheOrdersInTransitEvenIfTheQueueIsFull` for the client, and `RetractionTest` from the engine to
  the gateway. The latter fails if the gateway skips the check.
- **Cost.** One test of an empty map for each new order, a new message, and new fields in the snapshots of gateways and engines.

## What failed

- A system test that paused the gateway passed without the fix: the resumed gateway never applied the orders behind the notice. `RetractionTest` sets that order itself.
- Reserving a queue slot for the mass cancel would have fixed the script, but not the order that trades before it.
- Failing the call whenever an order is in transit is safe, but a busy client with a lost gateway always has one.
