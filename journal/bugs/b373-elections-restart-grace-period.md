# B373, B411: repeated elections kept the orders of a dead client with cancel on disconnect

**Found by** a tester, a model, as a lead that a model reproduced in the gateway's tests (B411). Another tester showed it with the script `leader_changes_extend_grace`, in which the leadership returns to a restarted node (B373).

**Symptom.** While a gateway changed its leader more often than every 5 s, the orders of a client that had not returned since the first failover stayed in the book.

**Cause.** Each leader change restarted the grace period of all missing clients.

**Fix.** A client that is still missing keeps only the rest of its period. The time between a leader's last entry and the next leader does not count, because no client can return in it.

**Tests.** `CancellationsTest.gracePeriodContinuesAcrossElectionsAndExcludesTheTimeWithoutALeader` failed before. `clientThatReturnsBetweenElectionsGetsAFullGracePeriod` guards a live client.

**Cost.** A client that has missed one leader has less time to find the next. The gateway's snapshot has one more long.
