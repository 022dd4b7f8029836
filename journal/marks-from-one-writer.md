# Marks from one writer (B222, B224, B276, B330, B336, B337, B352, B360, B361, B490)

**Problem.** In 0.4.0 every engine and shard computed the marks from all engines' trades, ordered by hybrid clocks, and the open interest chose the lead after each trade.
Each fix of a roll added a rule (bases, samples, revisions, refuted leads), and ten bugs stayed open. The manual needed 700 words. Marks took 1.4 cores at 300,000 orders/s.

**Decision.** One engine, the owner, computes a product's marks from polls, and everyone else keeps its price sets. The lead changes only by an operator's command or at a settlement.
A gateway refuses a contract whose polls are 2 s old, instead of relaying trades around a broken link.

| Option | Why not |
|---|---|
| Shard 0 writes all marks | Its outage would stop every member's orders |
| The lead's engine writes | Each roll needs a handover |
| Always add the last spread to the lead's move | A month that falls first ends twice as far down (14% for 7%, in a Python model) |
| Any contract can move the product | The thinnest month sets all marks |
| The mid price | One distant order moves it |
| The audit reads the marks from the owner's log | A wrong mark would excuse the rejections that it causes. The audit rebuilds the books from the history instead |

## What the implementation changed in the model's rules

- **Lots that span two reports.** In the model a month's trades expire after 10 reports and must contradict the mark for 10, so 20 lots moved it only if one report had them all. Lots now count from the report that completes the volume.
- **Wider limits.** A mark that a limit had stopped stayed there while its value did not change, even against its own trades. New evidence now releases it.
- **A listing.** A newly listed larger contract became the default lead at once, without a position. It can now lead only from the next day.
- **Commands go to the owner**, so one channel orders a product's marks, and no stamp is needed. First the owner also forwarded the confirmation to the contract's engine. A delay on that channel then confirmed a collusive close that followed the command, so shard 0 now tells each engine itself.
- **Early polls.** With periodic polls only, each withdrawal, shortfall and denial of a close reserve waited for up to 100 ms. An early poll applies trades and counts toward no duration.
- **Bounds travel in the price set.** New limits and a mark beyond the old ones come from different groups, so no receiver could otherwise rely on their order.

## Costs

A trade adds one element to a ring. A poll reads each side of a book to the mark volume, and allocates nothing. A price set has only the changed contracts, and is encoded once.
An engine without news and without a product on another engine needs no entry for a poll. Even so, probes with responses and the polls between engines
raise the simulator's log entries from 43 to 81 per simulated second (12 seeds, mostly idle clusters).

The median of 39 lots follows the bounce between bid and offer, which the old average of up to 500 lots hid. `PolicyTrial`, small preset, 15,000 orders/s, 12 seeds, mean and range:

| Lead's mark | Ledger requests per 1,000 orders, hedged market makers | Slowest response to a market maker at 150% of its credit |
|---|---|---|
| 0.4.0 | 8.8 (7.9 to 9.8) | 207 ms (142 to 350) |
| Median of 39 lots (chosen) | 9.3 (8.1 to 10.6) | 219 ms (139 to 347) |
| Moves only if 20 of the last 30 lots contradict it | 9.3 (8.6 to 10.4) | 218 ms (141 to 320) |
| Moves only if all of the last 20 do | 9.1 (8.1 to 9.9) | 196 ms (127 to 295) |

The guess that hysteresis would remove the extra requests was wrong, so the plain median stays.

## The bugs

| Bug | Now | Test |
|---|---|---|
| B222 | The gateway has the move, or refuses the contract within 2 s | `LostPeerMarkTest` |
| B224, B330, B336, B360, B361 | A roll turns the current marks into spreads, so there is no basis to detect | `MarkStabilityTest` |
| B337 | Trades cause no roll | `MarkStabilityTest` |
| B276, B490 | There is no false lead. Their `--whole-product` mark moves every month | `MarkStabilityTest` |
| B352 | Intended: a single mark states a spread. The month ends at 86, not 93 | `MarkStabilityTest` |

## Found on the way

- The import first lost the marks of contracts on other engines than the owner: 0.1.0 sent them to no engine, and later releases skipped an unresponsive one. Each engine now sends them once after an upgrade (`ImportedMarksTest`).
- A settlement at the marks could overtake a mark that waited for its contract's listing. Its probe now waits for marks in progress (`MarkOrderTest`).
- The owner first stopped polling an engine whose contracts had expired. During a stalled settlement, gateways then refused those contracts as stale (simulator seed 5400661).
- Two simulator tests audited replicas' directories without their write-ahead logs. That went unnoticed while idle engines committed almost nothing.
