# B830 to B833: requests that wait for a window

All came with the windows, and were found by reading before any release had them.

| Bug | Problem | Fix |
|---|---|---|
| B830 | The leader checked a request's account when it read the request ahead. After `change-user --accounts` had completed, the trader's waiting orders were still accepted on the lost account: 4,936 of 5,000 in `ReadAheadScopeTest` | The gateway's state machine checks the accounts of the batch's user. A second check at the leader would leave the commands that are in the log but not yet applied. A new role or token and a removal were safe, because they close the connection |
| B831 | After `MemberClient` had refused a replace of the price, or while that waited, a reduction of the same order counted as one that may add a trade, and was refused too | At the refusal, the client compares the replace with the order's confirmed terms, and sends a reduction |
| B832 | A waiting replace of an unknown order is first sent with `reduceOnly`. A mass cancel, an overload or the timeout then sent the full replace before that response, so one call could apply twice | The full replace follows only a refused reduction. Otherwise it fails with `RequestNotSentException` unless the reduction applies. The reduction is sent only if the replace really waits, so another engine's overload does not refuse it |
| B833 | The verifier skipped a response without a sequence number, so it missed a load generator that reported a live order as `unknown_order` | Only the check of the sequence skips such a response |

A wrong guess: a stopped engine does not keep its group closed, because a stalled channel does not count as congested. After 5,000 orders for a paused
engine, a burst of 500 for another engine was accepted within 2 s, with and without a window.
