# B244: a replace took its tolerance from a higher rate, but kept the old freeze

**Found by** a tester, a model, without a fault; also in 0.3.0.

**Symptom.** The rate went from 0.1 to 0.4 and back. In between, a sell moved from 100 to 80 without freezing anything more, and its fill turned an equity of 10,000 into -10,000.

**Cause.** The loss was within half of the new lot margin, so the replace counted as reducing, and kept its old freeze for lack of funds.

**Fix.** A more aggressive replace counts as reducing only if its loss is also within half of the freeze that it may keep.

**Test.** `OutdatedStateTest.replaceThatKeepsItsFreezeTakesNoToleranceFromAHigherMarginRate`. **Script.** The tester's `replace_keeps_freeze_of_lower_rate` passes.

**Cost.** Such a replace needs funds after a higher mark too.
