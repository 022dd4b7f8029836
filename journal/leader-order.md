# Leaders follow a fixed order of preference

All figures are in simulated time, from `NoisyHosts` with seeds from 1000 on, which no tuning used. The rule has not run on real hosts.

| | 0.2.0 | Now |
|---|---|---|
| Leader changes in 30 runs of 20 s, with 68 groups on 12 healthy hosts | 310; 1 to 19 a run | 4; none in 26 runs |
| Until a slow host's last leader has left, median and maximum of 30 runs: 20 ms of network delay | 700, 790 ms | 830, 890 ms |
| Syncs of 20 ms | 550, 670 ms | 750, 810 ms |
| Waits of up to 20 ms for a CPU | 680, 1,130 ms; 1 run above 1 s | 840, 1,310 ms; **4 runs above 1 s** |
| Most leaders on one neighbour afterwards, of 12 | median 7 or 8, at most 12 | always 6 |
| Until the leaders are even again | median 11 to 12 s; some not within 40 s | median 10 to 11 s, at most 22 s |

## Problem

Under [the first rule](leader-placement.md), 12 healthy hosts whose processors differed by up to 2x had 6 to 13 handovers in 20 s. Each
went to the fastest neighbour. The test for a return was stricter than that for leaving, and two hosts once led nothing.

We have no record of those hosts' delays. The simulated noise is a guess whose only support is that the first rule makes about as many
handovers under it.

## Options

Leader changes in 12 runs, and CPU-starved hosts of 30 that kept a leader for more than 1 s. *F* is the slower follower's delay.

| Network delay of a host | Margin | Slow for | Changes | Above 1 s |
|---|---|---|---|---|
| Its share of three round trips | 8 ms | 550 ms | 0 in 6 runs, but 5 in the test of an overloaded shared disk | 17 |
| | 6 ms | 350 ms + 30 *F* | 5 | 8 |
| | 6 ms | 300 ms + 50 *F* | 4 | 10 |
| | 5 ms | 400 ms + 30 *F*, medians of 7 rounds | 17 | 6 |
| **Its shorter round trip** | **6 ms** | **350 ms + 30 *F*** | 0 | 4 |
| | 5 ms | 400 ms + 30 *F* | 7 | 6 |
| | 4 ms | 400 ms + 30 *F* | 27 | 3 |

The medians add about 250 ms to these durations. The followers' decaying peaks, the reported penalty, the minimum term and the separate test
for a return were removed, and `LeaderPlacementTest` passes unchanged.

Groups stay on fixed sets of three hosts, so each neighbour of a lost host leads half as many groups again. Overlapping sets would lower that, but each
further peer costs packets, which already limit a host. They were not built.

## What went wrong

Time replaced the count of rounds, because a starved leader's rounds are late. A few pauses of 80 to 700 ms then counted as a lasting
difference, and two cases of `RaftElectionTest` failed. A round now counts for at most 75 ms.

## Limits

- A host that is less than 6 ms slower keeps its leaders.
- A slow leader stays while both followers decline the leadership, which lasts up to 5 minutes after repeated handovers.
