# B58: a node runs out of memory within its budget

Found by a model in the journal's own list of limits. **Partly fixed.**

**Cause.** A group's order capacity came from its leader's heap and the opening data alone.

**Fix.** Each replica announces its capacity to both peers once a second, and the leader logs the smallest. The capacity shrinks as accounts are added. Connections, and the regenerated
events that wait for them, have the `InputBudget` (B7, B51).

**Tests.** `MemoryBudgetTest.groupHoldsWhatFitsItsSmallestHeap` and `addedAccountsLowerTheOrderCapacity`.

**Still open,** shown by `heapBelowTheFixRetentionIsRefused`. The budget omits FIX retention (80 MiB of messages on each gateway, plus ids), the index of a retention above the default (4 bytes an entry),
and the copy of a gateway that regenerates events. Reserving the FIX retention would add 4 GiB to the minimum heap of a full-size node, whether or not anybody uses FIX. The right fix scales the retention with the
heap, which changes the state machine's documented limits. There was no time to build and test it. A replica that restarts with a heap too small for the orders that its group already holds also still fails.
