# B74: after an upgrade, the first contract that traded became the lead

**Found by** a tester, a model, with the script `upgrade_forgets_open_interest`.

**How it showed.** After an upgrade from 0.2.0, 20 lots of an idle month moved the front month, with an open interest of 5,000, to its limit, and caused a margin call.

**Cause.** The shards sent the engines their positions, but an engine published that open interest only with the contract's next trade or anchor.

**Fix.** After any upgrade, each engine recounts its open interests ([B89](b89-upgrade-omits-fills.md)), and publishes each that differs at once, as a trade without lots.
That also heals data which 0.3.0 has upgraded.

**Test.** `OpenInterestTest.leadIsKnownBeforeItsFirstTrade`. The script passes.

**Limit.** The recount needs every shard and the contract's engine. Until they have run once after the upgrade, the old count applies.
