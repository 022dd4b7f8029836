# B94: a repeated `cancelAtEngines` omitted its retraction

- **Found by** a tester, a model, in the fix of [B20](b20-cancel-at-engines-full-queue.md).
- **How it showed.** The first call failed because the client could not reach the engine. The repetition succeeded, and about 810 earlier orders still filled.
- **Cause.** The first call had replaced the orders in the client's queue, so the second found none in transit.
- **Fix.** An unanswered substitute counts as an order in transit.
- **Test.** `MemberClientTest.cancelAtEnginesRetractsTheOrdersInTransitEvenIfTheQueueIsFull` now calls twice, and failed before the fix.
