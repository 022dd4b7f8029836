# B110: resting steps added up without limit

**Found by** a tester, a model, in plain use.

**Symptom.** A member closed an unrelated position and withdrew its margin, ten times, and so rested a whole leg unfunded.

**Cause.** The fall of the requirement since the first step offset the later steps, although the shard had freed that margin.

**Fix.** A fall moves the exit's baseline down, and offsets only its losses. `CloseReserveModel` had the same formula, and follows.

**Test.** `CloseFundingTest.marginThatTheMemberHasWithdrawnFundsNoFurtherStep`. **Cost.** None.
