# B783: the exact close reserve overloads a gateway (open)

`market-maker-drain` at 90% is CPU-bound at the busiest gateway: [the trace](../short-shard-entries.md). A slice that is too small for the linear reserve makes every order, replace and cancel evaluate all 256 positions.

A cache with identical results gained 1 to 3%, because the margins had changed before most passes ([figures](../gateway-core.md)). Not tried: one resize at the end of an entry for all releases, and taking the linear increase
whenever it fits the idle slice once, with a tight resize at the end of the entry.
