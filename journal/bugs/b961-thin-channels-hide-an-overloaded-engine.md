# B961: thin channels hid an overloaded engine or shard

A channel was congested once its receiver was 64 KiB and 75 ms behind. At full size each of the 768 channels to the engines carries about 37 KB/s, so that is 1.8 s.
`OverloadTest` scales the margin to its two gateways, and so did not show it. Full-size runs that lacked CPU time had a p99 of 1.3 to 1.9 s and up to 94,000 `engine_unavailable`, which needs marks of 2 s.
That fits, but no such run was traced.

The margin now shrinks to 4 KiB once a message has waited 0.3 s. In `CongestionMonitorTest` a receiver with half of the needed capacity is closed within 1 s instead of after 3.3 s.

Not kept: a margin of 250 ms of the channel's rate. A burst on an idle channel would have closed a healthy group for a round trip, and held all orders of the market makers behind it.
Not built: a receiver that reports its own queueing delay. That would not depend on the number of its channels, and could meet the 250 ms for cancels when an engine is the bottleneck.
