# Overload

Release 0.2.0 at 1.5 times its capacity: 25 fences, a p99 of 14 s, and no `overloaded`. Nothing bounded the channels' backlogs in time, and an
acknowledgement that was 1 s late stopped the lease renewals.

## Decision

`OverloadDetector` predicts a queue's delay from its length and drain rate. One watches each channel, and one each user's requests at a gateway. Leaders log
the verdicts, so the rejections are deterministic. A shard's load comes from the engines, which cannot refuse a fill, so the shard announces it to the gateways.

## Options tried

In the simulator (`OverloadTest`), with a capacity of 5,000 orders/s and a normal peak of 70%.

| Rule | Result |
|---|---|
| A limit of 250 ms after two late intervals | A gateway at 5 times its capacity diverged: corrections took 4.1 s. With only rejections queued, the queue looked empty |
| The same, held for 1 s | Mean cancel latency 259 to 602 ms where the gateway or the engine is the bottleneck. False rejects after failovers |
| Growth required, and 100 ms during the overload | 125 to 393 ms, at most 815. Still false rejects: stalls had extended a failover to 600 ms, and one gateway waited behind the other's retransmission |
| No lower rate estimate in the first two intervals | No fewer false rejects by itself |
| A start at 450 ms | No false reject, but a cancel took 1,003 ms and a withdrawal 1,274 |
| A start at 330 ms, or 750 just after an outage, with intervals of 30 ms instead of 40 | Chosen |

Not built: a limit on the age of the oldest message, as in CoDel. At 5 times the capacity, an age of 250 ms means a backlog of 1.25 s.

## Limits

A rejection takes a sequence number, so its request is logged. With disk bandwidth as the bottleneck, 2.5 times the capacity left less than half of it
for accepted orders. Going further needs rejections outside the log.
