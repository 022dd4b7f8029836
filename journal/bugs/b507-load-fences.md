# B507: load fenced running gateways

**Symptom.** With half of the CPU taken for 10 s, shards fenced gateways that nobody had stopped, and logged nothing.

**Cause.** After one second without an acknowledgement, a channel stays unresponsive until an acknowledgement takes under a second again. A gateway sends no lease request on such a channel, and a shard
answers none. Only a granted lease restarted the fence's timeout. So one stall, followed by 10 s of round trips above a second, fenced a gateway that was acknowledging all the time.
`SlowGatewayTest` shows that with delays of 1.5 and 4 s. With 1.2 s and a message every 500 ms the channel recovered, which explains why only some runs had fences.
This mechanism was reproduced in the simulator. The original run left no log that could prove it was the only one.

| Option | Verdict |
|---|---|
| Renew leases on an unresponsive channel | The backlog grows without a bound, and a gateway that cannot receive is never fenced |
| Any message from the gateway restarts the timeout | The same one-way fault is never fenced |
| Acknowledgements restart it | Proves both directions. But the log omits small ones while messages wait |
| Acknowledgements, and the response to one outstanding probe | Chosen |

Progress counts only after 4 s of silence. An idle shard logs an acknowledgement up to 2.5 s late, which would otherwise delay every fence.

A state machine cannot log, so `LedgerListener.onFence` reports each fence, and every replica logs it with the entry's time.
