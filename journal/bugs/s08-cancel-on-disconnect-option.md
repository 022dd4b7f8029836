# S8: cancel on disconnect when a session changes the option

Suspected from the code, and reproduced by a tester, a model, with two scripts in `connectors/`. Both pass now.

| Script | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `session_without_option_loses_orders` | A session without the option that took over a `clientId` left the registration in place, so the next failover cancelled its orders | Opening such a session logs the end of the earlier one, as FIX already did | `SessionLifecycleTest` |
| `fix_orders_before_option_survive_lost_gateway` | An engine learned the option only with each order | When a client that may have orders enables it, the gateway's scan sends the flag for each of them. That holds for the binary protocol too | `FixSessionTest` |

The first fix of the second passed its test and failed the script: an engine watches a gateway only once it has seen the flag in a new order. `EngineTest` covers that.

`DirectCancelTest` used an earlier order of the same client as its order without the option, which is the old rule. That order now belongs to another client, and a further one shows the new rule.

## Cost

One more log command for each trading session without the option, and one paced scan of the gateway's orders when a client with earlier requests enables it. If the gateway is lost before
that scan has reached an order, the order stays until the fence.
