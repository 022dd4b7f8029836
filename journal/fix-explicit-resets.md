# Only ResetSeqNumFlag restarts a FIX sequence (B290, B341, B511, B525)

## Problem

Release 0.4.0 took a low Logon of a new day for a restart, and a resend request from 1 for one too. It then requested the client's messages from 1, and had to tell
by numbers, times and ids which of them it had applied. Testers, which are models, found these remainders:

| Bug | Symptom | Cause |
|---|---|---|
| B290, B341 | A request overtook the queued ones, and a cancel of a queued replace was rejected | The restart showed only after that request had been applied |
| B511 | After an outage, 30 to 34 resent orders got no response | A request with a known id and the time of an applied one counted as answered. Ids repeat on the next day, and whole-second times are equal |
| B525 | A standby's Logon with `141=Y` was closed without a message | It was older than the primary's last message, whose clock was 60 s ahead |

## Decision

Only `141=Y` restarts. The inbound number then never moves back within a sequence, so no number is applied twice, requests are applied in their order, and each gets one response.
`AppliedRequests`, the rewind and the rule that ignored a resent request are deleted.

| Option | Result |
|---|---|
| Compare only today's ids | Fixes B511's script, but not its cancels and status requests, nor B290 |
| Also restart on `MsgSeqNum` 1 without the flag | A daily schedule then works until its first Logon is lost or an order is queued, so it fails on a random day instead of the first |
| Respond to a low Logon with `141=Y` | Both engines reset, and silently discard their queued orders |
| Refuse every Logon after a low one until `141=Y` | Stops an engine that counts up to the expected number, but also an operator who sets the number that the Logout names |

The `Session` classes of QuickFIX/J 2.3.1 and QuickFIX C++ 1.15.1 send the flag if a `ResetOn` setting is on and both numbers are 1. `ResetOnLogout=Y` is the one that
keeps the sequence through a failover. It also repairs a lost first Logon: the next one is too low, and its Logout resets the engine again.

I guessed that this was enough, and was wrong for both. QuickFIX C++ never logged on: it numbers a Logon right after each disconnect, and on each refused connection,
so the one with the flag never arrived. QuickFIX/J stayed out for as long as its application sent an order every 20 ms, because each one took number 1 again.
So the manual gives QuickFIX/J `NonStopSession=Y`, and an engine with a schedule sets the flag in `toAdmin` until a Logon succeeds.

## Refusals say why

QuickFIX C++ counts any Logout, so 0.4.0 sent none while a report was unconfirmed. Now the Logout is sent, and the next Logon moves those reports behind itself.
That repeats sent reports with `PossResend`, which is wrong for the common refusal: an engine that reconnects before the gateway has noticed its lost connection.
That one gets a Reject that is a duplicate of message 1, which neither engine counts.

A reset that is older than the session's last message is accepted. In case it is a delayed one, the earlier requests are not applied again, and the reports move behind the next Logon too.

## What stays

- `Outages`. No protocol field states a restore, and a restored disk image is not told of it.
- `Delivery`. FIX has no acknowledgement, and a reset must know which fills to send again.
- The skipping of confirmed reports on a new day, for an engine that restarts without the flag and counts up. It now gets a News message.

## Cost

An engine with a daily schedule needs a setting and a line of code. It discards the orders that its application sent while it was logged out for the restart, which 0.4.0 applied.
Both engines return false for such a message.

## Tests

`FixResentRequestTest`, `FixSequenceResetTest`, `FixDeliveryTest` and `FixConnectionTest` name the bugs, and failed before. `FixRecoveryTest` runs QuickFIX C++ through a counted Logout and a lost first Logon.
