# B151: an engine that returned from an outage confirmed its old marks

**Found by** a tester, a model, with the script `returning_engine_sends_old_mark`.

**How it showed.** The lead fell from 100 to 70 while the back month's engine was paused. At its return a member with 10,000 bought 35 lots at 100, and ended at -500.

**Cause.** The engine responded to the gateway's probe in its first entry. The lead's engine had skipped it, and sent its trades a round trip later.

**Fix.** Before it responds, an engine asks the other engines of its products for their trades (`MarkSync`). If one is silent for 100 ms, it asks the shards instead.
If they were silent too, it responded after 1.5 s, which the fix of B222 removed. A gateway accepts only a response to a request of less than 1.9 s ago, because an older one may have waited in a channel.

**A fix that failed.** I first relied on the periodic relays for a silent engine. They only push a running engine's own trades, so an engine that returned after the lead's had stopped never
got the lead's last trades. The second test below showed it.

**Tests.** `StaleGatewayMarkTest.returningEngineConfirmsNoMarkBeforeItHasTheLeadsTrades` and `returningEngineTakesOrdersWhileTheLeadsEngineIsStopped`. The script passes.

**Cost.** An engine's return takes up to three more round trips, and 0.2 s more if another engine of its products is stopped. Orders wait for up to 250 ms meanwhile, instead of being refused.
