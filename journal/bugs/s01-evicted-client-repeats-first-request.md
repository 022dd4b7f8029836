# S1: an evicted client's first request applied twice

**Found by** a tester, a model, who read the code. Another showed it on real processes.

**Symptom.** A client's first order was rejected, but the response was lost. 16,400 sessions of its member then evicted its id. The client reconnected and sent the order again, and it traded.

**Cause.** A group expects the first request both from a new id and from an evicted one. The client noticed an eviction only once it had had a response. The table also evicted
connected clients, which closed an idle Java client at its next order (B53).

**Fix.**

- The gateway logs the end of every trading session, and evicts only clients without one. The end of a session, also by a failover, counts as the latest use.
- `SessionOpened` carries the number of evictions. If it has risen, the Java client does not repeat its first requests: they end with an unknown outcome, and the client closes.

**Tests.** All three cases of `ClientEvictionTest`, and `MemberClientTest.firstRequestIsNotRepeatedAfterAnEviction`, fail without the fix.

**Cost and limits.** One small log record when a trading session ends, and two new fields in a snapshot. [B162](b162-foreign-eviction-closes-client.md) narrows when a client closes.

## Clients of earlier releases

They ignore the count, and could still repeat a first request. But a client that reconnects resumes its events from before its eviction. So the gateway closes a session of an earlier schema version at its first request, if
it has applied nothing of that id, and the resume position precedes both the member's latest eviction and the present. The client closes.
`ClientEvictionTest.evictedClientOfAnEarlierReleaseCannotRepeatItsFirstRequest` fails without that. So does the tester's script `evicted_client_repeats_first_request`, adapted to the client of 0.3.0.

**Cost and limits.** A new client of an earlier release looks the same if it starts from a resume point before that eviction. It closes at its first order, and must start again from its newer resume point.
Evictions before the upgrade are not known. A binary client of an earlier schema that reconnects without its resume position, against the protocol's steps, is not protected.
