# Traffic around a broken link

## Problem

A channel used only the connection between two leaders. With that one link cut, a cancel waited 45 s and its order traded
meanwhile. Between a gateway and a shard, the gateway was fenced. Four other nodes could have carried the packets. The
simulator's progress check exempted the case.

## Options

| Option | For | Against |
|---|---|---|
| Hand over the leadership | No new packet format | With three hosts, all 68 leaders must end up on two hosts that can talk. It costs an election for each group, and fights the placement of leaders |
| Relay through either group's followers | Five routes | A follower must connect to every peer's leader, and two kinds of relay |
| Relay through the receiver's followers | Uses only connections that exist: leaders already probe all three nodes of a peer | Three routes |
| Send everything on all routes | No detection time | Three times the packets, which limit the full-size cluster ([packet rate](packet-rate.md)) |

Only the third was built. Three routes suffice: a group never has two replicas on one host, so a broken link between two hosts
blocks the direct route and at most one relay.

The receiver selects the route. An acknowledgement that does not arrive tells the sender nothing about which direction is broken,
while the receiver knows what it hears. The selection travels in two spare bits of every packet, and needs no sequence number: a
stale value selects a route that either works or is corrected by the next survey.

## What failed

The first version surveyed only when a message went unacknowledged. It passed the tests with two groups. With three gateways and
a cut between two hosts, all six variants of `BrokenLinkTest` still got `credit_unavailable` for an order sent 900 ms after the
cut. A recall crosses several idle links, and each found its failure only when it was first used, 300 ms later. Idle links are now
probed after 300 ms of silence, so all routes are repaired at the same time. That costs two packets per link and 300 ms: at most
about 7,000 packets/s on the 1,024 links of an idle full-size cluster, by calculation, and none on a busy link.

## Result

In simulated time, every message has arrived 450 ms after the cut, in either direction or both, and also when the relay then fails.
The traffic is direct again 350 ms after the link heals (`ChannelTest`). The planted bug `no-relay` was caught at seed 5.
