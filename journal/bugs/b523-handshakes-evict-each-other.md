# B523: simultaneous handshakes evict each other (open)

When 5,000 TLS clients connected at once, 47 orders passed in 45 s. After a node's kill, 1,020 of their resting orders were cancelled as disconnected. The clients were saturated too, so that overstates the effect.

Two bounds close the oldest connection that has not authenticated: the 512 connections of `UnauthenticatedConnections`, and the memory of `InputBudget`. Each retry therefore discards a handshake in progress.
The expected-to-fail test shows only the first bound. No fix was tried.
