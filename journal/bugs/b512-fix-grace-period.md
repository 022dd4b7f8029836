# B512: an absent FIX client's orders traded for 95 s after a restart

With `8013=Y` and `108=30`, a bid filled 60 s after a restart of the cluster, although its client stayed away.

**Cause.** The grace period after a leader change was 5 s plus three heartbeat intervals, for a client that notices a paused leader only by its silence.

**Fix.** It is 5 s for every client. `FixSessionTest.failoverCancelsOnlyTheOrdersOfASessionThatDoesNotReturn` failed before.

Keeping the longer period after a short failover was dropped: a client can vanish in that failover too, and a needless cancel is the smaller harm.

**Cost.** After a leader's pause, QuickFIX C++ without a load balancer took [4.0 to 5.9 s](../fix-conformance.md) to return, and so can lose its orders. Behind the documented one, both engines took 1.8 to 2.9 s.
A connected client still chooses with `HeartBtInt` how long it may be silent.
