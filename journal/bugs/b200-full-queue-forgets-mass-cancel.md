# B200: a full client queue lost the result of a mass cancel

**Found by** a model that read the code after the fix of B27. Reproduced in a unit test, not on real processes.

**Symptom.** The orders are cancelled, but the future of `cancelAllOrders` ends with an unknown outcome after 10 s. A `ClientCore` waits for ever.

**Cause.** A full queue drops its oldest applied request, because events arrive without a retransmission. A `RequestResult` does not: if it is
committed while the client has no session, only a retransmission gets it. A failover both fills the queue and ends the session.

**Fix.** `RequestQueue` keeps such a mass cancel or mark beside the ring until its result arrives, and repeats it in each new session. Leaving it in the ring would have
blocked all requests behind a mass cancel that waits for an unavailable engine.

**Test.** Both cases of `RequestQueueTest.massCancelWhoseResultIsLostIsRepeatedFromAFullQueue` fail without the fix.

**Cost.** Up to 65,536 small entries for each group. Beyond that the oldest is dropped; the group no longer has its result by then.
