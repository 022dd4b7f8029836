# B293: a Java client could not resolve new names once shard 0 had moved

**Found by** a tester, a model, as a lead beside [B160](b160-client-loses-replaced-hosts.md). A model reproduced it in the client's tests.

**Symptom.** After all three replicas of shard 0 had moved, an order of a new account threw `cannot reach the cluster`, although the client traded.

**Cause.** A member's client refreshes its addresses only while a replica that it connects to is unreachable. With shards on hosts of their own, none was. The reload asked only the shard's former addresses.

**Fix.** If none of those responds, the reload asks gateway 0 and the seeds for the addresses.

**Test.** `MemberClientTest.newAccountIsResolvedAfterAllReplicasOfTheShardHaveMoved` failed before.

**Cost.** If the former addresses drop packets, the first reload waits 5 s for them.
