# B242: a fall of the mark cancelled the close of a spread that would end the margin call

**Found by** a tester, a model, with the script `mark_fall_cancels_hedged_close`.

It is [B283](b283-reached-loss-cancels-hedge-close.md), which a developer reproduced at the same time. That file has the cause, the fix and the test.

**Script.** It passes with that fix.
