# B256: an abandoned HTTP cancel-all cancelled later orders when a partition healed

**Found by** a tester, a model, with the script `abandoned_cancel_all_cancels_later_orders`, from another tester's lead on [B28](b28-delayed-command-reverses-decision.md).

**Symptom.** A member gave up at a cut-off node, repeated the call at another, and placed five orders. All were cancelled when the first node returned.

**Cause.** The node checked the HTTP connection once, and its calls then waited for the engines in a queue or a socket.

**Fix.** As for other changes, a query goes first. When an engine responds, the node checks the connection and only then sends that engine its cancel. No engine waits for another.

**Test.** `EngineCancelsTest.engineThatReturnsAfterTheAbandonmentGetsNoCancel`. The script passes.

**Cost.** An HTTP cancel-all takes one more commit of each engine. The Java client's call is unchanged.

## A fault between the response and the cancel

That fix left a cancel that was already in the socket of a paused leader, or that the node repeated at the next leader.

**Fix.** The query now reads the leader's term and monotonic clock, and the cancel carries a deadline 250 ms later. The leader logs nothing after the deadline or in another term. The node then queries again, checks the
connection again, and doubles the time, so that a slow link cannot keep a cancel-all out. An entry that a deposed leader has logged either precedes the member's repetition in the log, or is discarded.

**Tests.** Without the leader's check, two cases of `CancelDeadlineTest` fail: the order is cancelled. `OperatorClientTest.cancelAllThatTheNextLeaderRefusesIsRenewedUnlessAbandoned` replaces the test that was expected to fail.
That one required that no cancel is sent to the next leader, which would not have helped against a socket.

**Cost.** One more query and round trip after a failover or a delay of over 250 ms. `CancelAll` has the optional field `deadline`.

**Not covered.** `MemberClient.cancelAtEngines` has no deadline, and keeps its single commit. Its timeout means that the outcome is unknown, as for the client's other requests.
