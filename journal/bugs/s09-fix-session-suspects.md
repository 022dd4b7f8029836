# S9: three suspects in the FIX session layer

A tester, a model, found them by reading. All three were reproduced in tests that failed, and are fixed.

| Suspect | Fix | Test |
|---|---|---|
| A reset dropped an unconfirmed `resend_gap`, Reject or BusinessMessageReject | They count as reports. A moved reject has a `RefSeqNum` of zero, because the client may have used that number again | `FixDeliveryTest` |
| An open resend request had no timeout, so the orders behind the gap waited for ever | It is repeated after three heartbeat intervals without progress | `FixResentRequestTest` |
| A delayed Logon could reset a session between two of its connections, after which the gateway requested old orders | A Logon that would reset is refused if its `SendingTime` precedes the session's last message | `FixResentRequestTest` |

The cost of the last: a client whose clock is set back cannot reset until it has caught up, at most 240 s later.
