# B141: on a steep chain of spreads, each request of a market maker took a search

**Found by** a developer, a model, at full size, with all products in one chain of ratios up to 1:20.

**Symptom.** A gateway's apply time was 30 to 60 times the default's, the p99 was 1.8 s, and 78% of the orders were rejected as `overloaded`.

**Cause.** On such a chain, [B10's fix](b10-close-bound-explodes.md) takes the account's whole scan as the slack of an estimate. That was 9.6 million for makers with 4 million idle, and an estimate claims nothing. So each
request fell back to a search of 256 contracts. [B80](b80-opening-order-undoes-spread.md) added the opening orders to those requests.

**Fix.** A requirement never exceeds the one before its credits. So the estimate starts from the account's current credits plus a closed form without spreads, and each order adds its bound as before. The search of a large account
is limited by the same amount, since its closes and its opening orders could both count the loss of all credits. A fill adds the margin that it has freed, because no bound covers the credits that it can add.

| `benchmarks/run policies --preset tidemark --seed 302 --duration 1 --commit-us 2000` | Chain, before | Chain, after | Default spreads |
|---|---|---|---|
| Searches of large accounts | 60,357 | 3,542 | 3,017 |
| Estimates that exceeded the idle slice, of 325,000 | 39,888 | 101 | 48 |
| False rejects in 100,000 | 34 | 3.67 | 0.67 |
| Credit requests in 1,000 orders | 15.6 | 7.9 | 4.3 |
| p99.9, ms | 16.4 | 10.7 | 10.5 |

`benchmarks/run state-machines` gave a gateway 9.6 to 12.1 µs for an order on the chain, 11.3 to 12.8 with the default spreads, and 10.5 to 13.7 with those before B80's closed form. The machine was overloaded.

**Tests.** `SteepChainTest` counts the searches. `CloseBoundsPropertyTest` covers the new bounds, and some seeds of `DelayedChannelPropertyTest` have such a chain.

**Failed fix.** The first version searched at each fill, which left 18,670 searches.

**Also fixed.** An estimate did not fund a new close's [unfrozen loss](b111-released-margin-used-twice.md), because that adds nothing to the searched reserve. But an estimate can be below a search that is inexact. It now adds the loss, and
a replace with one takes a search. That was found by reading, and has no test of its own.

**Cost.** On such a chain, each fill of a large account takes two passes over its portfolio.

**Second fix.** At full size the chain still overloaded after a stall. That was [B181](b181-slower-maker-gateways.md), whose journal has the figures. Release 0.3.0 had 28,153 false rejects in 100,000 on that chain, in one run of 8 s.
