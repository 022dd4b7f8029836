# B56: HTTP queries use up a member's connections

Found by a tester, a model. One query to each of 72 replicas left the member unable to trade or cancel, with `limit_exceeded`.

**Cause.** Each replica kept a session for each recent user, and the gateway counted those among the member's 64 connections.

**Fix.** A process has one session for each user, and one set of the API's concurrency limits. Its logon adds a marker that is derived from the peer secret, and such connections count toward neither limit.
Sharing alone would not do with more than 64 processes, nor for a member whose trading connections are at the limit. A member's session is charged to the `InputBudget`, and closes on a thread of its own.

**Test.** `ApiSessionTest.queriesAndTradingConnectionsOfAMemberDoNotLockEachOtherOut`. The tester's script `design/http_sessions_lock_member_out` passes.

**Cost.** The limits of 8 and 24 concurrent requests now hold for a node, as documented, and not for each of its replicas.
