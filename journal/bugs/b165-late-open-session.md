# B165: a client's delayed `OpenSession` cancelled its later orders

Found by a tester, a model, with the script `clients2/late_open_session_cancels_orders`. With a raised `client_idle_timeout_ms`, the kernel delivered an `OpenSession` and the end of a connection that the client had abandoned
seconds before. That replaced the live session and ended it, so cancel on disconnect removed 5 later orders.

**Cause.** Any connection could take over a session.

**Fix.** A connection may not take the session of a newer one if it has ended a silence of over 2 s since that one logged on. It gets `IDLE_TIMEOUT`, after which a client connects again.
A standby connection that sends its heartbeats still takes over. The rule is in the node, so it covers released clients.

**Tests.** `SessionLifecycleTest.delayedOpenSessionOfAnAbandonedConnectionReplacesNoSession` failed before, and `olderConnectionThatSendsHeartbeatsReplacesASession` guards the other side. The script passes.
