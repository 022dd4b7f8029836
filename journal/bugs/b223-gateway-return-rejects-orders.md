# B223: with one engine stopped, a gateway's pause rejected the orders of another

**Found by** a tester, a model, with the script `gateway_return_rejects`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** About half of the waiting orders for a healthy engine got `engine_unavailable`.

**Cause.** My fix of B151 waited 300 ms for the stopped engine, and orders wait for 250 ms.

**Fix.** The engine asks the shards after 100 ms.

**Test.** `StaleGatewayMarkTest.ordersWaitForTheMarksAfterAnOutageOfTheGatewayWhileAnotherEngineIsStopped`.
