# A repetition says that it is one (B513)

## Problem

A kill switch that was repeated with its key printed `completed` although it had been released since. A repeated deposit printed `Deposited`.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A flag in `Change` and `TransferResult`, set by the state machine | Exact, but the Java client resends after a failover, so a user's only request would be called a repetition. It also changes two public types |
| Compare the record's time with the request's | The record has the leader's wall clock, and the request another host's |
| The node asks whether the key is used before it sends the change | Chosen. It costs one query, and no result of the Java client changes |

Two requests that overlap can both be reported as the first. The change still applies once.

The history of changes keeps 20,000 transfers for a shard, and the ids are remembered for 20,000 of each member, so the time is stored with the id.
Transfers from before 0.5.0 have none.

`desk` exits with 0 only if its change is in force, so a repetition exits with 1 once a later command has changed the setting.
