# B35: a gateway rejected an order that a cancel elsewhere had funded

**Found by** a tester, a model, in plain use: 17 to 23 of 30 tries.

**Cause.** The gateway denied from memory. The revocation needs two commits after the cancel, and the client's next order one.

**Fix.** A denial states what the other holders have on loan. A later claim that this amount could cover asks the ledger again. A slice may fail 10 such requests a second, in bursts of 50,
and one that succeeds is not counted. A member with no positions and nothing at other holders still costs one request.

Two promises conflict: every order that fits is accepted, and a flood without funds is cheap. Beyond the rate limit the second wins, and the old window of one commit remains.
`OutdatedStateTest.orderThatFitsAfterAFloodAndACancelAtAnotherGatewayIsAccepted` shows that, and is expected to fail.
Without the limit, every order of such a flood would ask the ledger, and nothing else tells the gateway of the cancel in time.

At first the window also remained for margin that a close at another gateway frees, and the simulator hit it within a few tries. The denial now includes the collected margin,
so a member with positions is rate-limited too. The test is `orderThatFitsAfterACloseAtAnotherGatewayIsAccepted`.

**Tests.** `OutdatedStateTest.orderThatFitsAfterACancelAtAnotherGatewayIsAccepted` and `floodThatOnlyACancelElsewhereCouldFundSendsFewRequests`.

`EscrowTest` required silence while another holder had the credit, which is this bug. It now requires that only if no other holder has any, and the rate limit otherwise.

**Script.** The tester's `orders/stale_denial_after_cancel` passes.

**Cost.** Those rejections take a round trip to the ledger, and get `credit_unavailable` if it is unreachable.
