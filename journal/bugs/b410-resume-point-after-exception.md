# B410: a resume point repeated events after a listener's exception

**Found by** a tester, a model, as a lead. A model reproduced it in the client's tests.

**Symptom.** A listener threw at the second event of a batch. The next client, with the closed client's resume point, delivered the first event again, although the point was documented as exact. No event was lost.

**Cause.** Only the end of a batch has a position.

**Fix.** `ResumePoint` also has the last sequence number of each account in the interrupted batch, and the next `MemberClient` skips the events up to it. The event that caused the exception is delivered again.

**Test.** `MemberClientTest.resumePointAfterAListenersExceptionRepeatsNoEventOfItsBatch` failed before.

**Cost.** One list insertion for each event. An application that stores only the positions gets the repetition as before.

**Ruled out.** After a `close()` inside the listener the point is exact once the client has terminated: `resumePointIsExactAfterTheListenerHasClosedTheClient` passed before. The Javadoc now says that this call cannot wait.
