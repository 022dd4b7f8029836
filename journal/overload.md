# Overload

[Flow control](flow-control.md) has replaced this design.

Release 0.2.0 at 1.5 times its capacity: 25 fences, a p99 of 14 s, and no `overloaded`. Nothing bounded the channels' backlogs in time, and an
acknowledgement that was 1 s late stopped the lease renewals.

## Figures

`OverloadTest`: a simulated capacity of 5,000 orders/s, from idle, for 4 s. Times are the longest, in ms.

| Bottleneck | Load | Accepted/s | Rejection | Cancel | Transfer |
|---|---|---|---|---|---|
| Gateway | 1.5 | 4,716 | 207 | 248 | 215 |
| | 5 | 2,747 | 541 | 732 | 342 |
| Engine | 1.5 | 5,161 | 91 | 246 | 511 |
| | 5 | 5,199 | 271 | 396 | 559 |
| Shard | 1.5 | 5,108 | 70 | 61 | 766 |
| | 5 | 5,178 | 285 | 284 | 755 |
| Disk | 1.5 | 4,133 | 279 | 522 | 665 |
| | 5 | 1,183 | 461 | 702 | 596 |

At 70% of the capacity, stalls of 50 and 200 ms and a leader's power loss in each group reject nothing, with each bottleneck.

`scenario overload` on three nodes with 4 gateways and 2 engines, one run each. The machine was shared, with a load average of 12 to 200 on 32 cores, so
the capacity differs between the rows. No run had a fence, a refused transfer or an unusable deposit.

| Orders/s sent | Seconds | Accepted/s | Rejection | Confirmed cancel | Transfer | p99 before; from 2 s after | Note |
|---|---|---|---|---|---|---|---|
| 70,000 | 30 | 45,249 | 586 | 745 | 163 | 229; 33 | |
| 160,000 | 30 | 84,821 | 239 | 498 | 146 | 4.0; 3.2 | |
| 225,000 | 30 | 82,555 | 412 | 507 | 142 | 19; 13 | |
| 480,000 | 10 | 92,405 | **1,854** | 465 | 43 | 3.4; 5.1 | Not diagnosed |
| 60,000 | 30 | 11,812 | **2,634** | **3,039** | 199 | 283; 354 | The usual rate, 20,000, was also shed |
| 240,000 | 30 | 4,409 | **27,443** | **27,558** | 108 | 886; 676 | The same at 12,000. The rejections alone exceeded the CPU time |
| 180,000 | 10 | 24,044 | **1,089** | **1,273** | 151 | 49; 87 | On two cores, before an overload resumed without a wait |

Only the last run was confined. The others were meant to be, but the affinity was set after the tape. Five times the capacity is therefore met
only in the simulator, and the full size is not measured.

### Three nodes confined to three cores

`scenario overload --gateways 4 --engines 2 --rate 25000 --factor N --overload-start S --threads 3 --cluster DIR`, with the driver on four other
cores, and only the history audited. Other jobs shared the cores, and 0 to 19% of the CPU time was stolen, so these are indications. Such a small
cluster skips its warm-up, and was still compiling after 40 s. Its capacity was about 65,000 orders/s then, and 80,000 after 90 s. No run had a fence.

| Orders/s sent | Start, s | Seconds | Accepted/s | Rejection | Confirmed cancel | p99 before; after | Note |
|---|---|---|---|---|---|---|---|
| 100,000 | 40 | 10 | 60,741 | 513 | 894 | 28; 11 | |
| 150,000 | 40 | 30 | 67,773 | 724 | **1,003** | 23; 16 | |
| 350,000 | 40 | 30 | 58,122 | **1,631** | **1,867** | 76; 21 | |
| 100,000 | 40 | 30 | 68,942 | 766 | **1,355** | 778; 14 | A handover, below. The usual rate was also shed |
| 100,000 | 40 | 30 | 64,424 | **1,204** | **1,334** | 86; 38 | From here on at 586a254b. Late only in the first 3 s. The usual rate was also shed |
| 125,000 | 90 | 30 | 77,761 | 681 | 871 | 11; 13 | |
| 425,000 | 90 | 10 | 39,315 | 889 | 996 | 10; **23** | |

A run of 30 s at 400,000/s, starting at 90 s, had printed no figures when it was stopped after 10 minutes; the cause is unknown.
Earlier runs with one sending thread had cancels of 1,501 ms (160,000/s after 7 s), 841 (300,000), 1,042 (200,000), 3,918 (500,000), and 2,132
(120,000 on two cores). At 500,000 that thread and the nodes were both saturated, with a flat profile. A rejected order still costs its replaces and
its cancel on three replicas, about a third of an accepted one on this tape. So five times the capacity leaves no margin, short of rejection outside the log.

A gateway that had rejected nothing for 6 s was handed over in 100 ms. Its new leader then used the slow start and shed nothing for 2 s. A leader now
continues an overload of the last 10 s instead of 1 s. The 200 and 300 ms before an overload make up half of the limit of 1 s; shorter ones were not
tried, because they would reject the backlog of a stall.

## Decision

Back pressure first, and rejection only if it lasts. Congestion anywhere stops the gateway's reading, so the backlog stays in the sockets, where
it can still be rejected. That is harmless, so congestion may be detected early and sometimes wrongly. Only the second step, after 300 ms, must be right.
A queue's limit is its drain rate times 200 ms. All of this is the leaders' volatile state; the log holds one `AdmissionVerdict` wherever the verdict changes.

The first design (182f5ab, removed in 668edd6) rejected on a predicted delay, in one step. It had to choose between false rejects after
failovers (a start at 330 ms) and cancels of 1,003 ms (450 ms), and failed 5 of its 12 tests. It also copied waiting requests into a queue, and logged each channel's status.

## Each rule, and what happened without it

| Rule | Without it |
|---|---|
| A peer stalls only after 1 s without progress | A starved engine acknowledged 124 KB and was declared stalled in the same poll. That caused `engine_unavailable` in `NodeProcessTest` on busy machines, and the fences |
| A channel stays congested between acknowledgements | The engine's queue reached 1,165 ms at a load of 1.5 |
| A backlog that shrinks after an outage is no congestion; a new leader waits 2 s | 484 to 2,055 false rejects after a failover |
| After another group's congestion, twice the recent rate at most | The sockets' backlog passed before the shard's signal returned: a withdrawal took 1,529 ms. A window of 50 ms instead did not help, and caused false rejects on a shared disk |
| 60 ms instead of 200 during an overload | On shared cores, the busiest gateway rejected everything and still fell 2 s behind, while the others went on accepting |
| That shorter limit does not extend the overload | Not measured: where a commit takes longer, the overload would never end |
| An overload resumes without a new wait for 2 s | Each lapse cost another wait: cancels of 1,273 ms |
| Up to six flushes of a connection in one iteration | An iteration read 6,000 requests but wrote 1,500 events. A TLS connection also read only 32 KiB |
| A burst of `max_requests_in_flight` is never rejected | Not measured: a client that sends 10,000 orders to a cold node looks like an overload. The price is a later start on very slow clusters: 8 s on one cold core |

Leases needed no rule of their own, because no queue now reaches a second.

## The simulated disk's bound

14 of 41 seeds accepted under 90% of the computed maximum, although the disk was busy throughout. The bound assumed 105 bytes for an order and
17 for a rejection, from a seed where many orders rested. Runs in which all orders trade give 119 and 18.6, so the bound exceeded the bandwidth.
The bandwidth and the load are unchanged. The bound now uses those sizes, and the disk must also be 98% busy.

## Not built

- Rejection outside the log. After a failover the next leader could not tell which request ids were rejected, released clients expect an event, and FIX
  needs the log anyway. A logged rejection takes 19 of an order's 119 bytes, so a disk sheds up to six times its capacity.
- Letting every close pass. Half of a market maker's quotes are closes, and it can place and cancel them without a bound. One close of each position passes at a time.
