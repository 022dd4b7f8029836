# B35: a gateway rejected an order that a cancel elsewhere had funded

**Found by** a tester, a model, in plain use: 17 to 23 of 30 tries.

**Cause.** The gateway denied from memory. The revocation needs two commits after the cancel, and the client's next order one.

**Fix.** A denial states what the other holders have on loan. A later claim that this amount could cover asks the ledger again. A slice may fail 10 such requests a second, in bursts of 50,
and one that succeeds is not counted. A member with nothing at other holders still costs one request.

Two promises conflict: every order that fits is accepted, and a flood without funds is cheap. Beyond the rate limit the second wins, and the old window of one commit remains.
It also remains for margin that a close at another gateway frees, whose revocation is one commit earlier than a cancel's.

**Tests.** `OutdatedStateTest.orderThatFitsAfterACancelAtAnotherGatewayIsAccepted` and `floodThatOnlyACancelElsewhereCouldFundSendsFewRequests`.

`EscrowTest` required silence while another holder had the credit, which is this bug. It now requires that only if no other holder has any, and the rate limit otherwise.

**Script.** The tester's `orders/stale_denial_after_cancel` passes.

**Cost.** Those rejections take a round trip to the ledger, and get `credit_unavailable` if it is unreachable.
