# B161: a thread that placed orders in a loop made `cancelAtEngines` fail

**Found by** a tester, a model, with the script `runaway_thread_blocks_cancel_at_engines`.

**Symptom.** 10 of 10 calls failed with "the submission queue is full", some after they had retracted orders.

**Cause.** All submissions to the I/O thread shared one bound, and the call needs a slot for its retraction and for each call to an engine.

**Fix.** The queue keeps its order, but new orders, other requests, and calls each have their own bound.

**Test.** `MemberClientTest.ordersThatFillTheSubmissionQueueLeaveRoomForCancelAtEngines` fails without the fix.

**Script.** It passes.

**Cost.** The queue can hold three times as many submissions.
