# What proves that a queue needs more credit than exists

## Problem

A gateway denies the overdue orders of a queue once the ledger's bound on the available credit is below what the queue
needs. The first bound left out every holder with a grant in the last 50 ms, on the assumption that such a holder uses its
credit itself. A review doubted that: a grant includes a refill, and the holder's own queue may end first.

A simulated race confirmed it. Four gateways sent twice a group limit of 679 lots, most of it through one gateway, with a
5 ms round trip. Only 633 were accepted, and the rest got `group_position_limit`. The existing race test passed.

## Options

1. Omit recently granted holders.
2. Count only the surplus of their latest grant (commit "Count the surplus of a recent grant as available").
3. Count whatever any holder may have idle, so that only a sweep makes the bound tight.

The races are seeded bursts at funds, member limits and group limits, with a 5 ms round trip. The drain is
`market-maker-drain` in `PolicyTrial`, with 24 gateways, 120,000 orders in 2 s and a 3 ms round trip. Times are simulated.

| Option | Races that ended below the limit | Drain at 120%: false, contended rejects, p99 | At 200% |
|---|---|---|---|
| 1 | 2 of 60 | 0, 913, 177 ms | 118, 3,364, 219 ms |
| 2 | 1 of 300 | 0, 303, 190 ms | 8, 1,061, 223 ms |
| 3 | 0 of 300 | 0, 0, 305 ms | 35, 6, 481 ms |

At 100% of the credit all three gave the same figures. Option 2 looked complete on the first 60 seeds, and was not.

## Decision

Option 3: a funds or limit reason must be true. It is also the simplest. The cost is a longer wait for a member that asks
for more than it has, which [dividing the bound among the queues](slow-refills.md) later removed. `BurstRaceTest` fails with option 1.

With round trips of 20 ms and more, some races also ended below the limit, but with `credit_unavailable`, as the park timeout
prescribes.
