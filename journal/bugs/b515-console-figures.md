# What the console says about its figures (B515, B532)

| Symptom | Cause | Fix |
|---|---|---|
| A limit showed 79.0% under "Live" for 18 s, at 99.6% | The panel refreshed every 20 s | It waits ten times as long as its query took, from 2 to 20 s. Any figure over 4 s old shows its age |
| A lost shard made healthy gateways "down" | A gateway without that shard's lease is not ready | Down means no leader or no majority. Not ready is named only if nothing is down |
| After a reload no member loaded | Members, limits, changes and even one member's credit needed every shard | The lists take `partial=true`, and the credit returns with its own shard's response |
| Sorting stopped without a sign | | The title says so while the order differs from the ranking |
| Two panels differed in `frozen` | The credit panel summed the holders' reports, which omit what is in doubt | Both show the member's figure |

A fixed interval of 2 s for the limits was not built: the query reads every live order on the gateways' event loops, so its share of their time must be bounded.

`partial` is opt-in, as for orders and positions, because an older program would take a partial list for the whole.
