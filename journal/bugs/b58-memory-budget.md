# B58: a node runs out of memory within its budget

Found by a model in the journal's own list of limits.

## The order capacity

**Cause.** A group's order capacity came from its leader's heap and the opening data alone.

**Fix.** Each replica announces its capacity to both peers once a second, and the leader logs the smallest. The capacity shrinks as accounts are added. Connections, and the regenerated
events that wait for them, have the `InputBudget` (B7, B51).

**Tests.** `MemoryBudgetTest.groupHoldsWhatFitsItsSmallestHeap` and `addedAccountsLowerTheOrderCapacity`.

## What the budget omitted

| Omitted | Fix | Test |
|---|---|---|
| FIX statuses and ids, up to 44 MiB a gateway, and 80 MiB of messages off the heap | The node's gateways with FIX sessions share a part of the budget. The logged capacity carries the percentage of the full limits that fits, and a lower one evicts | `MemoryBudgetTest.gatewaysThatAllServeFixFitTheMemoryAtTheirLimits`, `OrderCapacityTest` |
| The session's record of a live FIX order, about 220 bytes | Such an order counts twice | `OrderCapacityTest.fixOrderCountsTwice` |
| A copy of each gateway that regenerates events | The budget has one copy for 8 gateways, and `ReplayerCache` makes them take turns | `ReplayerCacheTest` |
| The log's index. An idle group writes records of 80 bytes, so it took up to 16 MiB at the default retention | It takes 2 bytes a record instead of 4, and the budget counts what a raised retention adds | `RecordEndsTest` |

The sizes are computed from the objects' layouts. No real node was made to run out of memory by these omissions: with 400 MiB and one gateway, 216,533 live FIX orders, 500,000 further ids and a resume from position 0
fitted into the share that connections were not using. With the fix the same run stops at 86,222 orders.

*Wrong guess:* the first test expected a refused start, because it took the FIX messages to be on the heap. Reserving the full FIX limits would add 2 GiB at full size, whether or not anybody uses FIX.
Giving each gateway a fixed share would cut the limits of the few that do.

**Cost.** A node with one gateway holds 25% fewer orders in the same heap if it also has the engine, and 59% fewer if not. Three nodes at full size hold more, because the budget no longer counts more resting orders than their gateways can have.
A small heap lowers the FIX limits. Clients that resume on many gateways of one node wait for each other.

**Limits.** A replica that restarts with a heap too small for the orders that its group already holds still fails. Waiting requests, new positions, a snapshot being loaded and the peak sizes of the FIX sessions' hash tables have
no figure of their own, only the twelfth of the spare heap that is left.

## The fix refused heaps on which 0.3.0 ran

The testers' scripts `directory_flood_blocks_cancel_all` and `replay_misses_late_shortfall_cancels` no longer started: their nodes needed 866 and 457 MiB, and had 658 and 401. The fix had added the connections,
the copies and the index to the minimum.

The minimum is again that of 0.3.0, and those three get what exceeds it:

| If it does not fit | Then |
|---|---|
| 32 MiB for connections | They take it from the 128 MiB of the process. A whole small node has 51 MiB of live objects |
| One copy for 8 gateways | There are fewer, partly in the young generation. Without any, `GapOnlyEventStore` responds to a resume behind the ring with a gap and the current state |
| The index of a raised retention | The node lowers its retention |

**Tests.** `MemoryBudgetTest.heapThatThePreviousReleaseAcceptedStartsWithTheCopiesThatFit`, `heapThatThePreviousReleaseRefusedIsRefused` and `EventDeliveryTest.nodeWithoutHeapForAReplayerSendsTheCurrentStateAsAGap`.
`raisedRetentionIsLoweredUntilItsIndexAndTheOrdersFit` replaces the test that expected a refusal. The test of the FIX limits had no lower bound, and now requires that no limit is lower than the memory demands.

The tests of the FIX limits, the added accounts, the retention and the accepted heaps each failed with their part of the fix removed. Release 0.3.0 had only `MemoryLimitTest`, which is unchanged.

Both scripts pass unchanged. Three real clusters within 3 MiB of the minimum, two of them with 90,000 active accounts, took 180,000 orders, 400 connections with partial frames and a resume from position 0.
None ran out of memory.

**Cost.** At the minimum a gateway holds 12,233 orders instead of 16,384. The estimates are cautious: the node without a copy had 224 of its 568 MiB in use, so 0.3.0 would have served that resume.
