# B86: a group that was restored alone got past its refusal, and destroyed a healthy shard's log

- **Found by** a tester, a model, on 0.3.0.
- **How it showed.** A gateway was restored alone from a backup a few seconds old. It exited with `has lost committed entries`, and was restarted every 2 s. After 18 to 34 s
  all replicas of the shard died with `a shard cannot handle template 0`, and again at every start.
- **Cause.** The loss showed only while the peer's position exceeded the group's own, and nothing recorded it. Each restart committed more lease requests, until the group's
  position overtook. The shard then logged bytes from the middle of a message.
- **Fix.** The leader logs the loss, so every replica stops at that entry at every start. Only a leader without a successor can commit it, which replaces the read barrier.
  A position that is no message boundary counts as a loss too, and the receiver logs nothing from such a packet.
- **Tests.** `ChannelTest.groupThatHasFoundItsLossNeverRunsAgain` and `groupThatHasOvertakenItsLostMessagesStopsAndLeavesThePeerIntact` failed before the fix.
- **Cost.** A new leader walks its unacknowledged messages once for each channel.
- **What is left.** A restored group that runs without its peer can send new messages that end exactly at the peer's position. Only a running
  checksum of every channel would show it.
