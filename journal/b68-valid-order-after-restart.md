# B68: `TradingDayTest` once saw a valid order rejected after a restart (open)

- **Found by** CI, in one of two runs of 0.3.0. The assertion hid the reason, and now prints it.
- **Not reproduced.** A loop added a member, settled, restarted a cluster of one process a replica, and placed that member's first order at once. All 30 were accepted,
  on 20 cores at a load average of up to 80. The test itself passed several runs up to a load average of 130, and failed once with `credit_unavailable` at 280.
- **The likely cause.** Those first orders took 36 to 181 ms, because the member has no slice yet and the JVMs are cold. The order waits for 100 ms plus four refill times, so
  a stall of one commit at the shard rejects it as `credit_unavailable`. `SlowShardTest` shows that with a stall of 300 ms, and is expected to fail.
- **Less likely.** A stale feed withholds nothing from a member without positions or exposed credit.

## Why it is not fixed yet

The manual promises both that an order which fits is accepted and that it waits no longer than that timeout. Waiting whenever a request is unanswered would also hold an account's
queue behind a sweep of a lost gateway. The fix to try is to start the timeout when the shard has acknowledged the request, while that channel is responsive. It needs
the request's channel position in the slice, and makes rejects take up to 1 s when a shard is down.
