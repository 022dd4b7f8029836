# B64: seven `gateway-loss` faults aborted before the audit

- **Found by** a tester, a model, with the script `stress/gateway_loss_partition_aborts`.
- **Symptom.** Every fault that uses the partition proxy ended with `java.net.ConnectException` after its whole tape.
- **Cause.** `StageTimes` requests `/metrics` from every leader, and the proxy relays only the cut gateway's binary port.
- **Fix.** A replica that refuses the connection is listed as `unreachable` among the stage times, which are diagnostics. The same covers a leader that was just killed.
- **Test.** `StageTimesTest`. The script passes.
