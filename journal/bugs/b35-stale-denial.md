# B35: a gateway rejected an order that a cancel elsewhere had funded

**Found by** a tester, a model, in plain use: 17 to 23 of 30 tries.

**Cause.** The gateway denied from memory. The revocation needs two commits after the cancel, and the client's next order one.

**Fix.** A denial states what the other holders have on loan. A later claim that this amount could cover asks the ledger again. A slice may fail 10 such requests a second, in bursts of 50,
and one that succeeds is not counted. A member with no positions and nothing at other holders still costs one request.

Two promises conflict: every order that fits is accepted, and a flood without funds is cheap. Beyond the rate limit the second wins, and the old window of one commit remains.
`OutdatedStateTest.orderThatFitsAfterAFloodAndACancelAtAnotherGatewayIsAccepted` shows that, and is expected to fail.
We tried removing the limit. That test then passes, and `floodThatOnlyACancelElsewhereCouldFundSendsFewRequests` fails with 500 requests for 500 orders, where 80 are allowed.

No other fix can meet both. Take an order that arrives just after the cancel was confirmed, and the same order without any cancel. The cancel's gateway confirms it in the entry that returns the funds,
so this gateway has the same log in both histories. Accepting at once is a wrong accept in the second. Rejecting at once is this bug in the first. That leaves asking the ledger, for each order of the flood.
Only a cancel that waited for every gateway with a denial would tell the histories apart, and a cancel must not wait for credit.

At first the window also remained for margin that a close at another gateway frees, and the simulator hit it within a few tries. The denial now includes the collected margin,
so a member with positions is rate-limited too. The test is `orderThatFitsAfterACloseAtAnotherGatewayIsAccepted`.

**Tests.** `OutdatedStateTest.orderThatFitsAfterACancelAtAnotherGatewayIsAccepted` and `floodThatOnlyACancelElsewhereCouldFundSendsFewRequests`.

`EscrowTest` required silence while another holder had the credit, which is this bug. It now requires that only if no other holder has any, and the rate limit otherwise.

**Script.** The tester's `orders/stale_denial_after_cancel` passes.

**Cost.** Those rejections take a round trip to the ledger, and get `credit_unavailable` if it is unreachable.

## Release 0.5.0: the claim waits

The argument above omits a third choice: the order can wait. A denial now applies only to the claims that preceded its request, and beyond a burst of 20 a slice repeats a request
every 50 ms. One request then answers all orders of those 50 ms. The denial no longer states the other holders' loans. It names its request instead, because the denial of a replaced request is older than the claims that replaced it.

| Flood | Before | Paced |
|---|---|---|
| `unfunded-flood`, 8 gateways, 2 s, about 10,000 orders: requests to the ledger | under 24 | under 500 |
| An order that fits after 100 denials and a cancel elsewhere | Rejected | Accepted |

**Wrong guess.** A smaller claim still replaced the paced request in flight, which doubled the rate: 59 requests instead of 41 in `EscrowTest`. A claim above the threshold now waits for the response.

**What stays.** The shard still revokes denials, which ends the wait early and restores the slices. An engine does not wait for the pace, because each unfunded resting order would delay another member's order by 50 ms.
Beyond 20 denials in a burst, it can therefore cancel an order for one commit after its funds were freed (B592, `EscrowTest`).
