# Held gains

In 0.2.0 two members paid in 285,000 and withdrew 9,785,000 at an unchanged settlement price. Once `CollusionPropertyTest` no
longer restored the marks, all 8 of its seeds withdrew more than they deposited. With the hold, none does.

The options were compared on paper, and only the last was built.

| Option | Outcome |
|---|---|
| More rules on orders | Each closes one route ([marks.md](marks.md)) |
| Prorate the deficits over all gains | Pays most of the colluder's gain on a day with honest gains |
| Hold each member's net profit since the deficit | M loses 10,001 to N with a deficit of 1, and N withdraws 10,000. Q, without cash, then loses 10,001 to M, whose net profit is 0 |
| **Hold `max(0, held + profit)` of each day, up to all deficits** | A settlement never lowers the sum of `min(held, cash)` over all members |

No check of orders became redundant. The hold keeps the money at the exchange, but blocks every honest winner meanwhile. The
secured loss of an order is what keeps one member from causing that with one order.

## While a shard cannot settle

At first every withdrawal of a member with gains waited for all shards' reports, even for one cent. 4 of 4,080 seeds found that, with one shard
cut off from an engine. Now all gains count as held until the reports are complete, and only a withdrawal that needs them waits.
