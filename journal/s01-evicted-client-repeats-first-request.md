# S1: an evicted client's first request applied twice

**Found by** a tester, a model, who read the code. Another showed it on real processes.

**Symptom.** A client's first order was rejected, but the response was lost. 16,400 sessions of its member then evicted its id. The client reconnected and sent the order again, and it traded.

**Cause.** A group expects the first request both from a new id and from an evicted one. The client noticed an eviction only once it had had a response. The table also evicted
connected clients, which closed an idle Java client at its next order (B53).

**Fix.**

- The gateway logs the end of every trading session, and evicts only clients without one. The end of a session, also by a failover, counts as the latest use.
- `SessionOpened` carries the number of evictions. If it has risen, the Java client does not repeat its first requests: they end with an unknown outcome, and the client closes.

**Tests.** All three cases of `ClientEvictionTest`, and `MemberClientTest.firstRequestIsNotRepeatedAfterAnEviction`, fail without the fix.

**Cost and limits.** One small log record when a trading session ends, and two new fields in a snapshot. A client whose very first request is lost in a failover closes if the group has evicted
any client since its session opened. Clients of earlier releases ignore the count, so they can still repeat a first request if they stay disconnected while their member's newer sessions evict them.
