# B900 to B902: fills beyond what was reserved for them

| Bug | What happened | Fix | Test |
|---|---|---|---|
| B900 | A resting close filled over 2 s after a mark that its gateway lacked. The mark became stale only after 2 s, an idle gateway noticed that at its next probe, and the claim took up to 470 ms more | A reserve counts a mark as stale after 1.4 s, on a timer. The review follows within 100 ms, also for a mark that arrives late | `ConfirmedPositionsTest` |
| B901 | A close on an engine that its gateway could not reach stayed, although its reserve lacked funds | It is cancelled through the shard | `ConfirmedPositionsTest` |
| B902 | A bust restored a hedge and took back a gain. Its confirmation overtook the fill, so the shard lent the new credit while it still counted the gain | [B802's hold](b800-b803-races-of-corrections.md) also covers the loss of a bust's lots | `CorrectionRaceTest` |

The fixes of B900 and B901 had been [rejected](b700-b705-closes-on-unfunded-reserves.md#rejected), because they cancel funded closes in a restart or a failover. `StartupPeriod` has since covered the restart.
A failover cancelled nothing at five phases of the probes' timer: the threshold leaves 0.7 s for an outage in the worst phase. A longer outage does cancel the orders that a member cannot fund at the daily limits.

**Not covered.** A gateway that is down, or reaches neither the engine nor the shard, cannot cancel. Only the engine could stop such an order before the fence, and it would have to stop the funded ones too.

**Seen afterwards.** An independent check of a client history (5800052f, three nodes, a machine at a load of 180) had one hedge order of 519 cancelled with `insufficient_funds` although its member was funded at the constant marks.
One link of its gateway had been cut for 12 s. That fits the new threshold, but was not traced.
