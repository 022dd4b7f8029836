# S6: four leads about lost gateways

**Suspected by** a model that read the code.

| Lead | Result |
|---|---|
| Handovers of a shard restart the fence timeout | **Reproduced and fixed.** With a handover of every shard each 5 s, a lost gateway was never fenced. Three changes of leader now restart the timeout, and each later one leaves at least 3 s (`LostGatewayTest.repeatedHandoversDoNotKeepALostGatewayUnfenced`). My first test failed for a wrong reason: another shard had fenced the gateway |
| A clock that was set back hides an outage | **Reproduced and fixed.** After a restart of the cluster, a late gateway got 10 s instead of 120 s. A step back of over 10 s now counts as an outage (`gatewayHasLongerToReturnAfterTheWholeClusterRestarts`). A step that equals the outage to within 10 s still hides it |
| A sweep can restore a slice to a lost holder | **Reproduced with an engine, and fixed.** A withdrawal's recall lent 779.67 to a stopped engine. An unresponsive holder now gets no slice back (`TransferTest.recallRestoresNoSliceToAStoppedEngine`). A lost gateway to which the shard has sent nothing can still get one, which its fence reclaims |
| A lost gateway keeps its step permit | **True by reading, and unchanged.** Its unfunded step stays in the positions, and only that gateway knows its size. A second permit would allow a second step, so no wrong accept takes precedence over the close. `desk exempt-closes` lets the member close meanwhile |
