# The sources of the escrow

What the design takes from earlier work, and where it differs:

| Source | What Tidemark takes | Where it differs |
|---|---|---|
| O'Neil, *The Escrow Transactional Method* (1986) | A durable reservation against a hot total; a resting order is the long transaction | That method has one site |
| Barbará-Millá and Garcia-Molina, *The Demarcation Protocol* (1994) | A global linear bound as local limits, where the giver tightens first | Sites are replica groups, and fence and barriers recover a dead site's share exactly |
| Bounded counters (AntidoteDB) | Rights that only their owner transfers | There a miss fails at once; here it waits, and most refills precede it |
| Lustre quota | A central reserve, early requests, a shrinking unit as the recall, and a pushed exhaustion flag | The flag is a threshold on a FIFO channel, so it cannot go stale; allowances are per holder and follow demand |
| IBM Storage Scale quota | Unreported shares count as spent, "in doubt" | The reclaim is automatic |
| Doorman, CockroachDB's token bucket | Requests sized from demand | Both may exceed their limit, which suits a rate but not money |
