# B173: `cluster status --wait` gave up on a replica that was about to restart

**Found by** a tester, a model, with the script `status_wait_ignores_replica_restart`.

**Cause.** The wait still assumed that only a restart of its process starts a failed replica, which the fix of [B66](b66-replica-restart.md) had changed.

**Fix.** It reports a failed replica only at its timeout. `cluster start` still reports one at once, and neither advises a needless restart.

**Test.** `SharedNodeTest.failedReplicaRestartsInItsProcessOnceTheCauseIsGone` now waits with that command, and failed without the fix.
