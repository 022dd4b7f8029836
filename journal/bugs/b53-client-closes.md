# B53: the Java client closed for good

- **Found by** testers, all models, with the four scripts below.

| Script | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `clients/new_account_closes_client` | An unknown index in an event made the I/O thread open new connections and block. Any failure ended it | `GroupSession` holds the frames and asks for the directory on its own connection. After a failover the next leader repeats them | `MemberClientTest.eventOfANewAccountNeedsNoNewConnection` |
| `operator/client_keeps_former_host_address` | A reload tried only the addresses of the first directory | It first asks any replica for the current ones | `newAccountIsResolvedAtALeaderThatHasMoved` |
| `design/long_query_closes_client` | The client sent a frame beyond a member's limit | It refuses the query | `queryBeyondTheFrameLimitFailsWithoutBeingSent` |
| `design/evicted_client_id_closes_client` | The gateway evicted the id of a connected client | It evicts only clients without a session (S1) | `ClientEvictionTest` |

A reload could also replace the directory by an older one from another group. It now only grows.

`unhandledGapClosesTheClientAndKeepsItsResumePoint` now sends the gap's snapshot too, because a gap is delivered only when it is complete (B26).
