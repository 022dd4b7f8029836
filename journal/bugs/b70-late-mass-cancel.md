# B70: a completed `cancelAtEngines` cancelled another session's later orders

- **Found by** a tester, a model, on 0.3.0.
- **How it showed.** A client that was cut off from its gateway called `cancelAtEngines`. A backup client placed 10 orders 15 s later. When the first
  client's link returned, all 10 were cancelled.
- **Cause.** The call left a member-wide mass cancel in the client's queue, and replaced each retracted order by a mass cancel of its account, contract and side.
- **Fix.** The first is gone ([B20](b20-cancel-at-engines-full-queue.md)). Request ids have no gaps, so a retracted order still needs a substitute. That is
  now a mass cancel of a contract that cannot exist.
- **Test.** `MemberClientTest.cancelAtEnginesLeavesNoMassCancelThatSelectsOrders` failed before the fix.
