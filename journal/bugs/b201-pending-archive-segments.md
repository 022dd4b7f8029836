# B201: archive records filled the leader's heap while no follower wrote them

**Found by** a tester, a model: with both followers starved, the leader's directory reached 11 MiB with a budget of 1 MiB. The simulator shows the growth.

**Cause.** A sealed segment stays in the state until two replicas have written it. A follower writes only what it has applied, but acknowledges entries without applying them.
The bound of B66 applies only after a failed write, so neither lagging followers nor hanging archive volumes reached it.

**Fix.** Above 128 MiB of such segments, the leader takes no messages from its channels. They wait at their senders, whose backlogs are bounded, and the next probe repeats them.
The leader still logs commands, among them the checkpoint that ends the pause. Stopping the replica, as on a full disk, would have left the group to the followers that cannot apply.

**Test.** `ArchiveTest.recordsInTheStateAreBoundedWhileNoFollowerApplies` had 42 pending segments against a limit of 8. It also checks that every fill arrives afterwards.

**Cost.** Meanwhile the shard is unresponsive for engines and gateways, so leases end and orders are rejected. The 128 MiB, plus what the channels' windows hold, are not in the memory budget.
