# B306: `SingleBalancePropertyTest` failed 10 of 100 seeds

**Found by** a developer, a model, who ran more than the build's 10 seeds.

**How it showed.** For a replace, the model expected `insufficient_position`. The cluster accepted it, or refused it for funds or a limit.

**Cause.** The model was wrong. It never learnt the documented rule that a replace beyond the position turns an `auto` close into an opening order. None of the first 10 seeds has such a replace.

**Fix.** `SingleBalanceModel.predictConversion` follows `docs/gateway.md`: all open lots need the limits, their freeze and their reserve. It was written without reading the gateway's code.
The product, the workload and the assertions are unchanged, and all 100 seeds pass, with exact reasons and funds.

**Test.** The build now also runs seeds 13 and 18, which failed before.

**Second reader,** a developer, a model. The change follows the manual, removes no seed and loosens no assertion. A `close` still needs `insufficient_position`, and reasons and funds are still exact.
It was less strict in one point. The model took an order's effect from the cluster's event, so a replace beyond the position that wrongly stayed a close, which used to fail as an acceptance,
could now pass the model. The model now predicts the effect of every `accepted` and `replaced`, and asserts it. 100 seeds pass.
