# B61: a TLS key update stalls a connection

Found by a tester, a model. Under back pressure in both directions, a key update ended in an idle timeout.

**Cause.** The engine writes a key update only into room for a whole record. With the output full, `TlsTransport` stopped reading until it could write, while the other end waited for it to read.

**Fix.** Data leaves room for key updates in the output buffer. Reading on without writing them would let a peer queue any number of responses inside the engine.

**Test.** `FramedConnectionTest.keyUpdateDoesNotStopTheInputWhileTheOutputIsBlocked`. The tester's script `design/tls_key_update_deadlocks` passed in three of the first four runs.
The other, at a load average above 110, had three idle timeouts and no pause over 2 s. That suggests a starved client, but no log was kept.

*Wrong first test:* it passed without the fix, because a socket still takes bytes when it is too full to be selected.

**Cost.** 17 KiB for each TLS connection.

**Still open.** At fbf9f770 the script failed in two of four runs on a busy machine, with one and two idle timeouts and pauses of 2.9 and 5.8 s. It forces a key update every 8 MiB.
Its control, which has no key update, failed the same way in one of two runs. So this remainder has another cause, perhaps a starved client. It was not traced, and no test shows it.

## The remainder had nothing to do with TLS

On a busy machine the same script still ended in an idle timeout now and then.

**Wrong guesses.** The JDK starts a key update for every record that it reads beyond the limit, which might fill the room above. A trace showed twice as
many updates at the client as at the node, but reading never waited for one. A task that waits for a writable socket was no cause either: key updates are not delegated.

**Cause.** With client and nodes on two cores, 6 of 6 runs failed, 3 of them without any key update. The client's collections took at most 1.3 s. Samples of its I/O thread
showed it failing hundreds of thousands of timed-out or refused requests in one loop, each with its callback, for over 5 s. Meanwhile it neither read nor sent heartbeats.

**Fix.** Expiries, submissions and each backlog get 2 ms of an iteration, and the thread then polls its sockets without waiting. 0 of 4 runs on two cores failed. Cheaper exceptions would only
move the limit, since callbacks are the user's. A slice of 100 ms would keep the heartbeats, but a node also closes a client that reads too little for its socket to become writable.
