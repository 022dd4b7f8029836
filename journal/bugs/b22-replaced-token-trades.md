# B22: a replaced token works after status 200

Found by three testers, all models. Open binary and FIX connections traded for up to 1 s after the 200. A lagging replica accepted the old token and called the new one invalid.
A fenced gateway accepted the old one for as long as it was cut off.

**Cause.** Connections were checked by a timer, a replica decided on its own state however old that was, and the command completed without a fenced gateway.

**Fix.**

- Connections are checked whenever the registry's version changes, before a frame is read or written. A request that was read earlier is ahead, in the log, of anything that follows the 200.
- Before it decides on a member's or an unknown token, a replica gets a read index from its leader and applies up to it. Otherwise it gives a retryable error.
  Fresh heartbeats would not do: a follower applies some milliseconds after the 200.
- The replacement stays in progress until every gateway has applied it.

*A first version* refused an unknown token retryably at once while the replica was not ready, which made `NodeProcessTest` fail now and then. Now only a gateway's missing lease counts, and the logon waits for it.

**Conflict.** "No command waits for a fenced gateway" contradicted "200 means in force everywhere". A gateway cannot tell its fence from an outage of shard 0, so refusing tokens without a lease would stop
every cancel in that outage. The command waits instead. It is in force at the other groups meanwhile.

**Tests.** `TokenChangeTest`, `FixConnectionTest.orderAfterTheReplacementOfItsTokenIsNotLogged`, `LostGroupTest.replacementOfATokenAwaitsAFencedGatewayAndDelaysNoOtherCommand`. The simulator's `ChangeCheck` now
requires a completed replacement at every gateway, and its `ProgressCheck` no longer expects one to complete without a gateway. The tester's scripts `clients/replaced_token_trades`,
`fix/replaced_token_still_trades`, `history/replaced_token_trades` and `history/lagging_node_wrong_token` pass.

**Cost.** A member's logon or HTTP request takes one more commit, and fails at a replica whose group has no majority. Each frame costs a comparison of two counters.
