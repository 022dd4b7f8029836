# B28: a delayed command reverses a later decision

Found by a tester, a model, in the console. A release of a kill switch waited at a paused node, and ran after the operator had blocked the member again elsewhere. "Confirm again" also closed as a success after somebody else's release.

**Cause.** Nothing tied a command to the time of its decision. A repeated key gets its first result, which the dialog took for the current state.

**Fix.**

- A command carries shard 0's log time, which the desk reads first. The shard rejects it if it is over 250 ms old and a different command has since changed the same setting, or settled the day of a mark,
  a price limit, an exemption or a release of gains. Wall clocks would make skew reject valid commands.
- A node cannot know how long a request has waited in its socket. So after reading that time it drops a change, a transfer or a cancel-all whose client has closed the connection.
- The console sends the time of the list that the operator saw, so it is safe even while it still waits. After a result it reads the real state.

**Tests.** `OperatorCommandTest.delayedCommandDoesNotReverseALaterDecision`, `ApiSessionTest.changeThatWasAbandonedAtAPausedNodeIsDropped`, and in `ConsoleSafetyTest`
`delayedReleaseDoesNotReverseALaterBlock` and `repeatedConfirmationReportsThatTheBlockWasReleasedSince`.

**Cost.** One more commit for each command. An HTTP client that half-closes its connection after the request gets 503. Two operators who change one setting within seconds may have to confirm again.

**What remains.** A plain HTTP client that still waits at a paused node has not abandoned its request, which applies when the node resumes. Released Java clients send no time.
