# B131: a gateway without a majority refuses a member's cancel-all

Found by a tester, a model. B22's fix made the last replica of a gateway refuse every member's token, also for a cancel-all that it only forwards.

**Fix, for HTTP.** That route and the node's own API session accept a token that is valid in the replica's state, because each engine's leader checks it again.
`CancelWithoutMajorityTest` shows it.

**Fix, for the Java client.** A new client whose seeds were all in that group could not connect. Accepting its logon would also accept a replaced token. Instead the refusal now lists the other groups' replicas
(`ProtocolError.alternateSeeds`), and the client asks those for the directory, 12 at a time. The other two tests of `CancelWithoutMajorityTest` failed before. The tester's script `cancel_all_refused_without_gateway_majority` passes.

**Cost.** Such a connect takes 2 s longer.

**Limit.** Released clients ignore the field, and need a seed in another group. *Not built:* the replica could have another group check the token. Every client of the lost gateway retries all the time, so that would
load the healthy groups during an outage.

## The addresses went to any logon

A review by a model found that the refusal listed the addresses whatever the token was, although every connection must be authenticated. A line under "What is not protected" had only weakened that promise.
Now the list needs tokens that are valid in the replica's state, as the HTTP route does. `CancelWithoutMajorityTest.invalidTokenIsRefusedAndLearnsNoAddress` failed before. It replaces a test that expected the
invalid token to be refused by the named group. A member whose token was set after the replica lost its majority needs a seed in another group.
