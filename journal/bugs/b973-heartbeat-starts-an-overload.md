# B973: a Heartbeat or a resend made an overload of a FIX burst

`FixTest.leaderKillUnderLoadNeitherLosesNorRepeatsAnOrderOrAReport` timed out waiting for a report twice, at load averages of about 150 and 200. A rejected order has no fill, so any reject
ends that test with a timeout. It now fails at the reject, and shows its text. Seven runs with busy loops on its cores passed, so **the cause of those two failures is inferred, not observed**.

A single burst is only delayed, because its wait counts until the connection's latest arrival. But every FIX message was an arrival. After a failover the test's client resends 1,500 orders, which took
it 1.1 s on a busy core, and it sends a Heartbeat each second. In a simulation of 2,500 orders, where each wake-up of the gateway's replicas is delayed by up to the given time:

| Orders arrive | 25 ms | 45 ms | 70 ms |
|---|---|---|---|
| At once | Not run | Not run | Accepted |
| At once, and a Heartbeat 1 s later | Accepted | Overload | Overload |
| Within 1 s, before [B834](b834-slow-commits-limit-the-window.md) was fixed | Accepted | Overload | Overload |
| Within 1 s, afterwards | Accepted | Accepted | Overload |

Session messages and resent requests no longer count as arrivals (`FixConnectionTest.heartbeatOrResendMakesNoOverloadOfABurst`). A resent cancel still ends the wait, and so does a full read-ahead.
A message is also charged as 4 requests instead of 8, which is the measured ratio of a follower's CPU time (13.6 against 4 µs on a busy machine). That doubles a new session's window.

A new session that keeps sending new orders is still refused sooner than an old one while commits are slow, because its window starts small.

*Wrong guess: the simulation showed no reject at first.* The test had passed the cluster's time to the connection, while the gateway used its node's clock, so every stall seemed to last days.
