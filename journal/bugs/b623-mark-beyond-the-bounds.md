# B623: a mark beyond the bounds that a stale shard assumes

A shard whose price sets are stale withholds the loss up to the day's widest limits. An operator marked a contract 22% down, beyond its limit of 10%, while the owner was cut off from the shard.
Seeds 7000860 and 20280809 of the funds check then accepted orders beyond the member's equity. A gateway's close reserve had the same assumption.

Both now keep one `PriceBounds`, which shard 0 widens.

*Wrong guess: the desk is the only source of such a mark.* Sending `desk mark` to all shards and gateways fixed neither seed, because both send `SetMark` straight to the engine, as a tape's `mark` row does.

| Option for `SetMark` | Result |
|---|---|
| Refuse it beyond the limits | The simplest rule, but the tape format promises such marks |
| Refuse it while a shard is unresponsive | Leaves the time until the channel notices |
| Forward it to shard 0 as a command | A later mark within the limits overtakes it, and it needs the trading day |
| **The engine defers it until shard 0 has widened the bounds at all shards** | A later mark or a settlement supersedes it. A late request only widens bounds, which is safe |

The price is that a stopped shard delays such a `SetMark`. `desk mark` does not wait, because the other shards' members should get the true price at once. It stays `in_progress` instead, like wider limits.

Reading the code showed two more gaps. Wider limits did not resize a stale reserve before their command completed. And the shard's cached loss ratio ignored bounds that came in a price set.
