# B49: an expiry closed positions without an event, and old Java clients close on a new contract

- **Found** in the manual's own caveats, by a model.

## The expiry: fixed

- **Cause.** The gateway removed the lots silently, so a client that follows its events kept the position.
- **Fix.** The gateway emits a closing fill at the final price, with the order id 0, the trade id 0 and the reason `expired`, as the archive already had it.
  FIX drop copies get it too. A history has it as `expired`, so that no check takes it for one side of a trade.
- **Tests.** `ExpiryTest.eventsAloneGiveThePositionsAfterAnExpiry` failed before the fix. The simulator's `RecoveryCheck` no longer removes expired positions itself,
  and the audit takes them from the events.
- **Rejected.** A new event type: every released client throws on it.

## Java clients of 0.1.0 and 0.2.0: open

Their `DirectoryCache.getContractName` indexes the list of the logon and never reloads it, so an event in a later contract ends a `MemberClient`. **No change of the nodes is safe.**

A node can only change the events or the directory that it sends. The same releases' public `ClientCore`, on which `MemberClient` is built, sends the same frames, so a node cannot tell the two apart. A `ClientCore`
passes indexes on, and works with a new contract today: `PreviousClientTest.coreOfRelease020GetsTheIndexOfANewContract`. These options were checked against the source of 0.2.0, and none was built:

| Option | Result |
|---|---|
| Send -1 for the contracts beyond the count at the session's first `OpenSession` | A fill arrives without its contract, so positions are wrong without any sign, also for a `ClientCore`. A snapshot behind a gap still throws on -1. A listing between the directory and `OpenSession` still ends the client |
| Send an alias of the account's index, since an unknown account makes the client reload its directory | A `MemberClient` would get the right names. A `ClientCore` would get events of an account that does not exist |
| Pad the directory with placeholder contracts | The events have a wrong name, which changes at the next reload |
| Withhold the event | The client misses a fill |

Each replaces a visible failure with a wrong answer. No event is lost by the close: a new client continues from its resume point.

`PreviousClientTest.clientOfRelease020OutlivesAnEventInANewContract` is expected to fail.
