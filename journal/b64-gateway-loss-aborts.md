# B64: seven `gateway-loss` faults aborted before the audit

- **Found by** a tester, a model, with the script `stress/gateway_loss_partition_aborts`.
- **Symptom.** Every fault that uses the partition proxy ended with `java.net.ConnectException` after its whole tape.
- **Cause.** `StageTimes` requests `/metrics` from every leader, and the proxy relays only the cut gateway's binary port.
- **Fix.** A replica that refuses the connection is listed as `unreachable` among the stage times, which are diagnostics. The same covers a leader that was just killed.
- **Test.** `StageTimesTest`. The script passes.
- **Evidence.** One run of each fault with 2 gateways, 2 engines, 2 shards and 500 orders/s, on a machine with a load of 70 to 110 on 32 cores. All nine passed the audit, and
  the seven partitions and `kill` met every target. In the `pause` run, with a median accept of 258 ms, the 13 s of the fault ended without a fence; a second run, with 25 ms, met every target.
  The fences came 8.1 to 9.9 s after the fault.
