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

Their `DirectoryCache.getContractName` indexes the list of the logon and never reloads it, so an event in a later contract ends the client. Only an unknown account
makes them reload, and an event with a made-up account ends them too. So no node can give them the name.

A node could send -1 for the contract, which they accept. But it does not know which contracts a client has loaded, because that happens on another connection, possibly
to another node. Hiding every contract listed after the cluster's creation would take the names from clients that were restarted as the manual says, and their positions
would be wrong without any sign. Closing is the safer result. What is left to try: log each such session's contract count at its first `OpenSession`.

`PreviousClientTest.clientOfRelease020OutlivesAnEventInANewContract` is expected to fail.
