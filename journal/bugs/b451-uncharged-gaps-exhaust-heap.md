# B451: the gaps of several slow users exhausted the heap

**Found by** a tester, a model, in the first fix of [B372](b372-gap-exceeds-connection-budget.md), with the script `gaps_of_several_users_exhaust_heap`.

**Symptom.** Ten read-only users resumed behind the event ring, and read slowly. Two of three nodes exited with `OutOfMemoryError`.

**Cause.** That fix exempted one oversize chunk of each user from the budget for connections. Each read-only user's gap has all positions of the gateway, so nothing bounded their sum.

**Fix.** Only one chunk of each gateway is exempt at a time. The others are charged as before.

**Test.** `EventStreamTest.onlyOneOversizeChunkAtATimeIsUncharged` failed before.

**Cost.** While one client reads such a gap, another whose gap exceeds the budget is disconnected and tries again, and each attempt encodes its gap again.
