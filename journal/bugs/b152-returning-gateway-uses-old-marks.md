# B152: a gateway that returned from an outage decided orders at its old marks

**Found by** a tester, a model, with the script `restarted_gateway_uses_old_mark`.

**How it showed.** The market fell from 100 to 70 during 4.5 s of a gateway's pause. The orders that had waited for it were accepted without freezing the loss.

**Cause.** Marks counted as current until a probe went unacknowledged, and the gateway had sent none.

**Fix.** Marks are outdated once the periodic probe is 1 s late, including the time that the log omits at a change of leader. The gateway then requests all marks, and orders wait for them as they do for a lease.

**Tests.** `StaleGatewayMarkTest.returningGatewayDecidesItsFirstOrderAtTheCurrentMark` and `ordersWaitForTheMarksAfterAnOutageOfTheGateway`. The script passes.

**Cost.** After a gateway's outage of over 1 s, or with a new leader that has restarted, orders wait for two round trips, and get `engine_unavailable` after 250 ms.

**Limit.** A new cluster's gateway starts from the settlement prices without a request.
