# Balancing leaders by load

On `price-move`, balancing took the worst second's p99 from 135 to 107 ms, and the orders cancelled while waiting from 235 to 63. That is one unaudited run each,
on a quiet host. On the default workload its effect on the p99 is not shown: stolen time differed between the runs.

Leaders were spread by count. One gateway has 12% of all requests, so its loop logged 4.9 MB/s while its two partners logged 2.4 and 2.0. After four to seven
handovers in the cluster, the three had 4.4, 4.0 and 3.8. The sum differs between runs, because smaller entries have more headers.

| Option | Outcome |
|---|---|
| Move a replica to another loop of its process | Not built. Clients would not notice, and it could follow a burst. But its sockets would change selectors, and each commit would cross two more queues |
| Apply a hot leader's entries on another thread | Not built. Its channels read the state between entries |
| More loops | No gain with four, and more do not fit 32 cores |
| **Hand the small groups over** | No new message: each loop applies all its groups' logs, and probes already carry `declinesLeadership` |

The first version used each group's least rate of 1.2 s everywhere. On `market-maker-drain`, whose hot gateway changes every 250 ms, it made 19 and 20 handovers in 8 s.
Judging the destination by its highest rate left 6 and 7.

It does not help the first two seconds, moves nothing between the loops of one node, and leaves a gateway with FIX connections where it is.
