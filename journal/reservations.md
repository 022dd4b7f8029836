# Reservations of lots on arrival

The default tape's accept p99 fell from 1.81 to 1.26 times that of `--limit-room 16` over 3 s, and to 1.22 times over 10 s. The
target is 1.25. All figures are from the simulated time of `benchmarks/run policies --preset tidemark`, with commits of 2 ms, no
stalls, forwarded cancels, and the funds policy of d21b8fd. Tuning used seed 1. Real processes were not measured at full size.

| Seeds 81, 82 and 83, 3 s each | p99, ms | p99.9, ms | Misses, % | Misses without a reservation, % |
|---|---|---|---|---|
| Without reservations | 10.96, 11.01, 10.94 | 13.7 | 4.2 | 4.2 |
| **With reservations** (d21b8fd) | 7.60, 7.67, 7.62 | 10.3 | 4.2 | 0.13 |
| The same, seed 84, 10 s | 7.36 | 9.9 | 3.4 | 0.07 |
| `--limit-room 16` | 6.03, 6.06, 6.04 | 7.4 | 0 | 0 |

All 16 limit races of two full-size tapes accepted exactly the limit.

| Cost | |
|---|---|
| Messages | 45 more for 1,000 orders, none at the ledger. A used reservation adds one request, since `LotsReserved` replaces `OrderAdmitted`. 3% of reservations are released |
| Bytes | 8 in each `PlaceOrder`, which are zero for a hit |
| The gateway's leader | 0.6 to 0.75 µs of thread CPU time for each new order: one thread for 16 gateways, one request a batch, at a load average of 80. It reads the account and the slices that the apply reads next. Followers pay nothing |
| Applies | No difference above the noise of 5%, in any role |

## Design

| Option | Verdict |
|---|---|
| The engine transfers lots to the gateway's slice | Rejected on paper. It needs no new recovery rule, but each miss costs the shard a move of the loan and a move back. The order must also wait at the gateway for a transfer that may never come, so it needs a timeout and reaches the book later |
| The engine holds the lots for an order that travels as usual | Chosen. The shard sees nothing, and a lost or wrong request leaves the old path |
| The engine responds from memory | Not built: it needs a recovery protocol, and could gain only the remaining 22 to 26% |
| Count the leader's unapplied orders in the prediction | Not built: the applied state alone predicts 97% of the misses |

The first version was wrong. It matched a reservation by its terms alone, and an engine withheld its response to a sweep while one was
open. Simulator seed 110 cut the link from an engine to a gateway that kept its leases. No fence came, so the reservation stayed, and
other gateways' orders timed out for as long as the cut lasted. A reservation must therefore count as a live order after a while.
Then a lower limit completes without it, and a later order with equal terms could have used it. So it names its request.

The model check has nine rules for reservations, and finds a counterexample without each. Matching the epoch is necessary only with a
second engine, which can report the fence first. The large bounds hold: 1,063,550, 222,163 and 9,300,735 states. The simulator catches
five planted bugs within ten seeds. The verifier reads only clients' histories, in which a reserved order looks like any other.

## False rejects that wait for lots

| Variant | Default, seed 84, 10 s | Default, seeds 81 to 83 | `--limit-room 0`, seeds 81 to 83 | Default p99, ms |
|---|---|---|---|---|
| Reservations alone | 8 | 2 | 14 | 7.60; 7.36 over 10 s |
| An engine keeps twice the member's largest order (PROTO, removed by REVERT) | 8 | | | 7.36 over 10 s |
| Engines keep at least 38% or 50% of the room | 8, 10 | | | 7.40, 7.56 over 10 s |
| Engines open with 60% of every limit | | 4 | 0 | 7.80 |
| **A sole gateway no longer gets all** | 0 | 0 | 14 | 7.60 |
| **And engines open with 60% of a group's limit** | | 0 on seed 81 | 0 | 7.60 |

The last row was derived from the rejects of these same seeds, all of which were under a group's limit.

- The guess was that large orders outgrow a decayed reserve. On the default tape, seven of eight were small orders of groups with one gateway.
  They missed their member's slice, and their engine then had none of the group's limit.
- The largest order changed nothing with `--limit-room 0` either: 16 against 16 on seed 1 with commits of 6 ms. Those limits never get a report,
  so only their opening split counts. The order that sets a group's limit takes up to half of it, and its engine opened with 42%.
- Opening with 40% at the engines gave a p99 of 7.42 against 7.59 ms on seed 1, for a third more credit messages. It was not adopted, because it
  moves away from what tight limits need.
