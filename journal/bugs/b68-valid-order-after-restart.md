# B68: `TradingDayTest` once saw a valid order rejected after a restart

- **Found by** CI, in one of two runs of 0.3.0. The assertion hid the reason, and now prints it.
- **Not reproduced.** A loop added a member, settled, restarted a cluster of one process a replica, and placed that member's first order at once. All 30 were accepted,
  on 20 cores at a load average of up to 80. The test itself passed several runs up to a load average of 130, and failed once with `credit_unavailable` at 280.
- **The likely cause.** Those first orders took 36 to 181 ms, because the member has no slice yet and the JVMs are cold. The order waited for 100 ms plus four refill times, so
  a stall of one commit at the shard rejected it as `credit_unavailable`. `SlowShardTest` showed that with a stall of 300 ms.
- **Less likely.** A stale feed withholds nothing from a member without positions or exposed credit.

## Fix

At the timeout, the gateway renews its lease. The grant shows that the shard has the request, and the order waits four times that round trip more, at most one timeout. It fails at once if the shard is unresponsive.
One grant serves all requests that arrived before the renewal, so a queue behind a lost holder still fails after one timeout.

Waiting whenever a request is unanswered would hold an account's queue behind a sweep of a lost gateway. The channel's acknowledgements would need no message, but they enter the log only occasionally.

**Tests.** `SlowShardTest`.

**Limits.** A stall of another gateway that holds the credit looks like its loss, and still times out. So do a close reserve's claim and an engine's, because a close or a contract depends on them.

**Cost.** When a shard stops, orders that miss their slice wait for up to 1 s, and their accounts' later orders with them. Any other timeout takes about five round trips longer.
