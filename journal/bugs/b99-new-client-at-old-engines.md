# B99: the new client's `cancelAtEngines` always failed against nodes of 0.3.0

- **Found by** a tester, a model, in the fix of [B20](b20-cancel-at-engines-full-queue.md).
- **Cause.** The request always had the field `retractions`, and a node refuses unknown fields.
- **Fix.** An empty list is omitted.
- **Test.** `MemberClientTest.cancelAtEnginesWithoutOrdersInTransitSendsNoNewField` failed before the fix.
- **What stays.** With an order in transit the call still fails there, since 0.3.0 cannot keep its promise. So the changelog has the cluster upgraded before the clients.
