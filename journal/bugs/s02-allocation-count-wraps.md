# S2: a loan's count of allocations wrapped

**Found by** a tester, a model, by reading. **Reproduced and fixed.**

**Symptom.** At the 2^31st allocation of one slice, a return that preceded a recall counted as its answer, so a withdrawal could pass before the recall was complete.

**Cause.** `Loan` compared `int` counts by size, and used 0 as "none".

**Fix.** The shard counts in a `long`, and extends the 32 bits of a return by their distance from its own count. The audit compares differences.

**Test.** `LoanTest.returnFromBeforeARecallDoesNotAnswerItWhenTheCountWraps`. **Cost.** 12 more bytes for each active loan in a snapshot.
