# B131: a gateway without a majority refuses a member's cancel-all

Found by a tester, a model. B22's fix made the last replica of a gateway refuse every member's token, also for a cancel-all that it only forwards.

**Fix, for HTTP.** That route and the node's own API session accept a token that is valid in the replica's state, because each engine's leader checks it again.
`CancelWithoutMajorityTest` shows it.

**What remains.** A new Java client whose seeds are all in that group cannot connect. Its logon would also accept a replaced token, and never wrongly accepting wins. A seed in any other group works.
The tester's script `cancel_all_refused_without_gateway_majority` still fails for that half.
