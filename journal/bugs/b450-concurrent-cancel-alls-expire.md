# B450: a member's concurrent HTTP cancel-alls expired in its own queue

**Found by** a tester, a model, in the second fix of [B256](b256-abandoned-cancel-all.md), with the script `concurrent_cancel_alls_expire`.

**Symptom.** On a healthy cluster, 240 concurrent requests of one member cancelled their last order after 9.8 s instead of 2.5 s.

**Cause.** An engine serves a member's calls one at a time, 200 a second. Each cancel waited behind the queries of all other requests, and missed its deadline up to three times.

**Fix.** `CallLimiter` keeps 16 pairs of a query and a cancel in progress for each client and engine, so a cancel follows its own query closely. No engine waits for another.

**Test.** `EngineCancelsTest.concurrentCancelsDoNotExpireBehindEachOthersQueries` fails without the limit.

**What failed.** The limiter first belonged to `RiskDesk`, which a node creates for each request. The test passed, and the script still took 10.4 s. It now belongs to the `OperatorClient`.
The script then took 5.9 s, because the polls for acknowledgements overtook the waiting cancels, so those pass through the limiter too. A limit of four slowed an operator's 240 requests from 0.4 s to 2.6 s.

**Cost.** While an engine is lost, a 17th concurrent request fails after up to 15 s instead of 10 s. The other engines cancel at once.
