# B88: under a partition, a gateway accepted orders at a mark of any age

**Found by** a tester, a model, with the script `stale_gateway_mark_accepts_loss`.

**How it showed.** The lead fell from 100 to 70. Twelve seconds later a member with 10,000 bought the back month at 100 without freezing the loss, and ended at -11,000.

**Causes.** A gateway gets a mark from the contract's engine, which needs the lead's trades. An engine that could not reach another skipped it silently. And a gateway that was cut off
from an engine did not notice while it had nothing to send there.

**Fix.** While an engine is unresponsive, its peers ask the shards every 500 ms to relay their trades and anchors. Refusing orders instead was no option: the second engine cannot tell a partition from a stopped
peer, and must then keep trading. A gateway probes each engine every 0.9 s. After an engine was unresponsive, the gateway responds `engine_unavailable` until that engine has sent all its marks.

**Test.** `StaleGatewayMarkTest`. The script passes in both modes.

The probes redraw the timing of `AllocationPolicyTest`. Its false rejects fell from 80 to 54, but it required that four fifths of them be blocked replaces, and 41 were. Over 150 seeds there are 56 others with and
without the probes, so it now bounds their number, at the 16 that the ratio allowed before.

**Cost.** Each gateway sends each engine a message every 0.9 s. Orders for a stopped engine are refused from the first on, and an engine's return takes one more round trip. A gateway that starts before an engine
would therefore refuse the first orders, so `cluster start` now also waits for up to 2 s until the channels are empty.

**Limit.** An engine that is cut off from its peer *and* from every shard still computed marks without that peer's trades. B222 has the fix.

**A mistake.** The audit took the new probe for a message in transit, and then skipped its comparison across groups. `UpgradeTest` showed it. The probe now counts as periodic, like the others.
