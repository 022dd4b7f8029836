# Cancels without the gateway, and before its commit

## A lost gateway

Quotes with cancel on disconnect filled for 10 s after their gateway's group was lost, until the fence. The target is 1 s, and an
election must cancel nothing.

| Option | Verdict |
|---|---|
| Fence after 1 s | It also cancels ordinary orders, and leases would have to be shorter than a slow election |
| Heartbeats in the channel | They stop during an election, and each costs a commit at both ends |
| Every gateway replica sends heartbeats to every engine | 144 × 16 flows, even under load, when the channel already proves liveness |
| The engine's leader surveys a silent gateway, and followers respond too | Chosen. It shares its timer and packets with the [search for a route](broken-links.md) |

The leader counts unanswered surveys and not elapsed time, so its own pause cancels nothing. It puts its verdict into the log as
a command, so the state machine stays deterministic.

If any replica's response counted, one survivor would keep the quotes alive although nobody can cancel them through the gateway.
A replica therefore responds only while it has known a leader within 2 s.

## Cancel-all

Routing it through shard 0, like the kill switch, adds a commit and a group that may be lost with the gateway. It goes to the
engines instead, where it overtakes orders in the gateways' channels. Comparing timestamps would have made safety depend on clocks.
The engine sends a notice down each channel instead, and cancels what precedes the acknowledgement.

The price is that an order placed just after the call can precede the acknowledgement too. The client therefore waits up to 50 ms
for the gateways. A second cancel-all while a notice is outstanding needs a second notice, because the acknowledgement may be in
the channel already with new orders behind it. It is sent after the first acknowledgement, which bounds a lost gateway's backlog.

Twelve HTTP calls on three processes with 2,000 new orders/s, on a machine at a load average of 40, took 869, 103 and 126 ms, and
then 26 to 61 ms. The first opens the user's connections and runs cold code. The 50 ms then counted from the start of the call, so
the first two returned without waiting for healthy gateways. They now count from the engine's response.

## Forwarding a cancel

A cancel took three commits in series: gateway, engine, gateway. The first now runs beside the second.

- The plan was to forward the request id, so that the gateway could respond from the engine's report alone. That is wrong here: a
  response proves to the client that all its earlier requests are applied, and after a failover they may not be. The gateway holds
  the report until the client repeats the cancel, for at most 5 s.
- A speculating leader sees orders that may never commit, and the next leader reuses their keys. Those are not forwarded.
- Forwarded cancels obey the channel's pacing, and are off where the gateway has an entry interval. Both settings exist because
  packets are the bottleneck there. This is a judgement: the alternative was not measured at full size.
- FIX cancels are not forwarded, because a FIX message is validated and sequenced only when it is applied.
- Letting an engine's follower report the commit would save one more hop of the confirmation. It was not built: the target is met
  without it in simulated time, and followers would need their own sending windows.

Simulated time, one gateway and one engine, 5,000 cancels alternating with new orders at 6,250/s each, no pacing. Off the book is
the first commit on any replica of the engine. Each cell is p50 / p99 in ms.

| Round trip | Forwarding | Accept | Off the book | Confirmed |
|---|---|---|---|---|
| 0.1 ms | off | 0.76 / 1.17 | 1.32 / 1.82 | 2.10 / 2.72 |
| | on | 0.76 / 1.17 | 0.75 / 1.16 | 1.52 / 2.10 |
| 1 ms | off | 2.10 / 2.51 | 3.58 / 4.08 | 6.13 / 6.82 |
| | on | 2.11 / 2.53 | 2.11 / 2.53 | 4.68 / 5.29 |
| 3 ms | off | 5.13 / 5.52 | 8.60 / 9.11 | 15.16 / 15.89 |
| | on | 5.13 / 5.52 | 5.15 / 5.57 | 11.72 / 12.40 |

No run on real processes counts yet. Ten runs of `benchmarks/run load --nodes 3` with two gateways and two engines, alternating
`gateway_entry_interval_us` 1 (no forwarding) and 0, shared their machine with other work at load averages of 60 to 300. All passed
the audit and had false rejects, and accept p99 was 0.2 to 26 s, so they say nothing about the targets.

The first planted bug forwarded each cancel under gateway 0's number. The simulator did not find it, probably because keys rarely
coincide and any cancel-all of a run explained a removal. Half of the runs now have no cancel-all, and the planted bug forwards
the cancel of the next order id, which seed 13 caught.

## Measuring the removal

A client cannot see when its order leaves the book. A timestamp in `AccountEvent` would lengthen every event, and one in the cancel
three messages. The benchmark reads the gateways' logs after the run instead. That gives an upper bound, and only where the
logs are local: `tidemark replay` against other hosts does not report it.
