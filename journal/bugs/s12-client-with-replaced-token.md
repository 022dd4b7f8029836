# S12: a Java client with a replaced token stays open

Reproduced and fixed. The client took every failed authentication for a lagging replica's, and its requests only timed out. A lagging replica now gives a retryable error,
so the client closes when most replicas of a group refuse its token and none accepts it. One refusal is not enough, because a host's credentials file may lack a new token.
`ApiSessionTest.clientClosesWhenItsTokenIsReplaced` shows it.
