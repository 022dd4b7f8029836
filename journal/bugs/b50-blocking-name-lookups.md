# B50: a DNS outage blocked event loops and the Java client

- **Found by** a tester, a model, with `design/dns_outage_stops_failover` and `design/dns_outage_blocks_client`.
- **How it showed.** With DNS down, a new gateway leader blocked its loop while it bound the FIX port, and no order was accepted. A client blocked its I/O thread at each
  reconnection to a dead follower, sent no heartbeat, and lost its orders to cancel on disconnect.
- **Cause.** `Endpoint.resolveAddress` asked the name service on the caller's thread.
- **Fix.** `HostResolver` keeps each host's last address for the process, and refreshes it on a thread of its own. Listeners, peers and the client all use it.
  A node resolves its bind address at its start, and the client's I/O thread skips a host until its first lookup has ended.
- **Test.** `HostResolverTest` replaces a JVM's hosts file by a named pipe. It hung before the fix.
- **Cost.** After a name is pointed at another host, the first reconnection still goes to the former address.
