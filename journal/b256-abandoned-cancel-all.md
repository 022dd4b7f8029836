# B256: an abandoned HTTP cancel-all cancelled later orders when a partition healed

**Found by** a tester, a model, with the script `abandoned_cancel_all_cancels_later_orders`, from another tester's lead on [B28](b28-delayed-command-reverses-decision.md).

**Symptom.** A member gave up at a cut-off node, repeated the call at another, and placed five orders. All were cancelled when the first node returned.

**Cause.** The node checked the HTTP connection once, and its calls then waited for the engines in a queue or a socket.

**Fix.** As for other changes, a query goes first. When an engine responds, the node checks the connection and only then sends that engine its cancel. No engine waits for another.

**Test.** `EngineCancelsTest.engineThatReturnsAfterTheAbandonmentGetsNoCancel`. The script passes.

**Cost.** An HTTP cancel-all takes one more commit of each engine. The Java client's call is unchanged.

**Still open.** A link or a leader that fails between the engine's response and the cancel can still deliver it late. `OperatorClientTest.abandonedCancelAllIsNotSentToTheNextLeader` is expected to fail.
