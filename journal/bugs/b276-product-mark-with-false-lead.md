# B276: a product's mark on a stale engine is measured against a false lead

**Found by** a tester, a model, as a lead. A test reproduced it.

**How it shows.** Two engines were cut apart while the front month grew from 1 to 5,000 lots at 100, and the back month traded 20 lots at 90. An operator marked the product through the back month, and the front month traded again
before the link healed. When it then fell to 95, the idle month stayed at 100 and the back month rose to 95.

**Cause.** The marking engine took the back month for the lead, so the start prices are off by its distance. A contract's engine revises a start price only until a trade affects the contract.

**Fix.** The parts of a product's mark carry the open interests that their engine knew, so they name its lead. If the levels that refute lead trades show that the current lead was larger at that time,
the parts stay revisable after later trades. A mark with the true lead is never affected. A first version compared the current open interests; it passed the tests, but would also have revised a mark after an ordinary roll.

**Limit,** from the code. As for lead trades, the true lead must have grown to about twice the false one, and no single mark or listing may have followed. Otherwise mark each month singly: once the lead has moved, a `--whole-product` mark keeps the false distance.

| Option, compared on paper | Outcome |
|---|---|
| Revise the parts of a product's mark also after later trades | A later roll would measure them against the new lead, and erase its basis ([B221](b221-mark-of-lead-erases-basis.md)) |
| Send a product's mark to the lead's engine | The mark waits if that engine has just stopped, which is when an operator needs it |
| Measure against shard 0's lead | Shard 0 can be the stale group, and each engine's revision would undo it |

**Test.** `MarkStabilityTest.idleMonthFollowsTheLeadAfterAProductMarkOnAnEngineWithAFalseLead` was expected to fail.

**Still open.** `MarkStabilityTest.idleMonthFollowsTheLeadIfASingleMarkFollowsAProductMarkWithAFalseLead` is expected to fail, and passes without the single mark. A listing in its place gave the same marks.
A smaller growth, 30 lots against 20, left no false distance: the back month's trades stay lead trades, as rule 2 of the marks says, with or without the product's mark.
