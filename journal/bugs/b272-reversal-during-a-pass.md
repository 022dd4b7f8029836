# B272: members at the end of a pass missed a low that reversed during it

**Found by** a tester, a model, as a lead after [B150](b150-outage-hides-lowest-profit.md). A test reproduced it.

**How it showed.** On a large shard, a pass started at a fall to 90, which reversed before the pass reached a member. Its gain since the low was withdrawable.

**Cause.** Each member is valued at the latest marks, and a reversal was measured against the marks of the running pass, as if all members had been valued at them.

**Fix.** If a large move reverses the large move between the last completed pass and the running one, the running pass's marks become missed marks.

**Test.** `SlicedCorrectionTest.fallThatReversesDuringAPassCountsForTheMembersAtItsEnd`.

**Cost.** As for a reversal between passes, the fills of about the last 2 s count from that mark.
