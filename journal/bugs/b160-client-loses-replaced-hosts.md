# B160: a connected Java client did not follow replaced hosts

**Found by** a tester, a model, with the script `client_loses_replaced_hosts`.

**Symptom.** After the three hosts had moved in turn, the client traded, but `cancelAtEngines` failed for good. If two hosts moved and the third crashed, orders failed too.

**Cause.** Each group had its own addresses, starting from those of the logon. It asked for new ones only while it had no leader, and only its own replicas.

**Fix.** `AddressBook` holds the addresses of all groups, and takes them from every directory that arrives. While any replica is unreachable, it asks one connected node every 5 s, or every second if
a whole group is. Without any connection it asks the seeds. Only a change of an announced address replaces one, so the proxies of `Directory.withNodes` stay in use.

**Tests.** `MemberClientTest.movedFollowersAreFoundWhileTheLeaderRunsAndServeOtherGroupsToo` timed out without the fix. `OperatorClientTest.groupWhoseNodesHaveAllMovedIsFoundThroughASeed` covers the seeds.

**Script.** It passes.

**Cost.** While a replica is down, each client requests a directory without accounts every 5 s. A client that has no connection while all of its seeds move still needs new seeds, or host names.
