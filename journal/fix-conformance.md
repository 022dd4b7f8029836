# FIX with stock engines

The first acceptor was tested only with QuickFIX/J. QuickFIX C++ and QuickFIX's acceptance scripts showed that it lost fills,
executed a resent order twice, and could block a session for good.

## Refusing a logon

A refusal was a Logout with `MsgSeqNum` 0. QuickFIX C++ counts any Logout as the message that it expects next, so each refusal
skipped one stored report. Giving the Logout a real number does not help, because that engine does not compare it. So a refusal
is silent, except to an authenticated client that has confirmed all of its reports.

## What a sequence reset sends

| Option | Problem |
|---|---|
| Discard the stored messages, as 0.1.0 did | Loses the fills that happened while the client was away |
| Send what was stored while no connection existed | Loses what went into a half-open connection |
| Treat a client's Logout as an acknowledgement | An engine that closes right behind its Logout loses the reports in flight |
| Send a TestRequest before confirming a Logout | Exact, but the session test cases expect the Logout at once |
| A TestRequest each heartbeat interval, and an orderly close after the Logout response (built) | Unconfirmed reports come again, as `PossResend` |

## ClOrdIDs of a whole day

A gateway can see a billion a day, so no exact set fits. A Bloom filter would reject new orders, and ranges help only clients
that count. Evicted ids go to a ring of 524,288 hashes, and a session that has lost an entry there gets its `PossResend`
refused. The first version also refused them for every session that replaced an idle one. An acceptance script caught that, and
the ring now holds the names of removed sessions too. [FIX retention](fix-retention.md) replaced the ring.

## Parsing

Philadelphia's parser has a fixed capacity for each value, and ends a data field at a separator. `MessageFields` replaces it.
Ignoring a garbled message is not enough when its sender will encode it the same way again, so the resend is rejected.

## Acceptance scripts

The 59 scripts of `test/definitions/server/fix44` at QuickFIX commit 214d9ff ran against real processes, with a runner that is not
part of this project: 22 pass on 4d09a33, and 52 now. The runner makes these adaptations:

- Each Logon gets a token, and each new session a fresh `SenderCompID` in place of `TW44`, since the scripts assume a reset at
  each disconnect. Each order gets an `Account`, and a quantity if it has none. A deliberately wrong `BodyLength` keeps its error.
- The scripts expect an application that echoes orders. One ExecutionReport with the same number, `ClOrdID`, symbol, side and
  duplicate flags stands for the echo. It is a reject, because the symbols are unknown.
- The order of fields, `Text`, `BodyLength`, the values of timestamps and the acceptor's own `TestReqID` are not compared.
  Further fields are allowed, except flags and routing fields.

| Failing script | Cause |
|---|---|
| `1c_InvalidSenderCompID`, `1c_InvalidTargetCompID` | The token identifies a member, and any names are valid |
| `6_SendTestRequest` | A silent client still gets heartbeats, and a Logout before the disconnect |
| `14e_IncorrectEnumValue` | The values of ignored tags are not checked |
| `19a`, `19b` | A resent order gets its status, and a report does not echo `PossResend` |
| `21_RepeatingGroupSpecifierWithValueOfZero` | SecurityDefinition is not supported |

## A paused leader

The 26 s were the client's timeout of 2.4 heartbeat intervals of 10 s, and its reconnect. The documented interval is now 1 s,
and the grace period of cancel on disconnect includes three intervals.

The guess that this would do for both engines was wrong. QuickFIX/J 2.3.1 had not recovered after 60 s: it resets its address
index after each successful TCP connect, and the kernel of the paused leader completes them. Filling that leader's accept queue
would only make the connect hang, and relaying through followers would add a paused follower to the same trap. QuickFIX C++
moves on, but took 4.0 to 5.9 s over 14 pauses. Behind HAProxy with a health check both took 1.8 to 2.9 s, so that is the
documented setup. `FixRecoveryTest` first had none, and listed the leader last for QuickFIX/J. It now runs HAProxy with the manual's
configuration.
