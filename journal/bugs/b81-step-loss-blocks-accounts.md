# B81: the loss of a finished step blocked the member's other accounts

**Found by** a tester, a model, in plain use.

**Symptom.** One account left its hedge with a loss of 2.50 beyond the tolerance. No other account of the member could then take a step.

**Cause.** The exit stayed open for as long as it had a loss, and a member has one exit at a time.

**Fix.** An exit ends when the other leg has followed. Its loss goes to the shard with the permit, and comes back with the next grant, so it counts against any account's steps.
A settlement that finds the member out of a margin call forgets it.

**Test.** `CloseFundingTest.lossOfAFinishedStepCountsAgainstStepsOfOtherAccountsUntilASettlement`. **Script.** The tester's `step_loss_blocks_other_accounts` passes.

**Cost.** A step that the loss rules out takes a round trip to the shard before it is refused.
