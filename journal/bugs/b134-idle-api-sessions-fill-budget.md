# B134: idle API sessions lock a member out of cancel-all

Found by a tester, a model. With B56's fix, 16 members' idle sessions filled the input budget, and a member that also had trading connections counted as the largest holder and was refused.
An idle session is only a cache, so it is now evicted before anything else. `InputBudgetTest.idleSessionsAreEvictedForTheLargestHolder` shows it.
