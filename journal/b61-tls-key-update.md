# B61: a TLS key update stalls a connection

Found by a tester, a model. Under back pressure in both directions, a key update ended in an idle timeout.

**Cause.** The engine writes a key update only into room for a whole record. With the output full, `TlsTransport` stopped reading until it could write, while the other end waited for it to read.

**Fix.** Data leaves room for key updates in the output buffer. Reading on without writing them would let a peer queue any number of responses inside the engine.

**Test.** `FramedConnectionTest.keyUpdateDoesNotStopTheInputWhileTheOutputIsBlocked`. The tester's script `design/tls_key_update_deadlocks` passes.

**Cost.** 17 KiB for each TLS connection.
