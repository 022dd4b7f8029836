# Account limits and order protections

## Problem

One client froze 99.9% of its member's funds, a buy 6.9% above the mark filled, and a quoter traded with itself. The new checks must take constant time and at most 5% more CPU time.

## Design

Only the options in bold were kept. Sizes are estimates, and times are measured.

| Question | Option | Result |
|---|---|---|
| Who holds the limits | Every group, like users | 68 copies of 90,000 tables on a node, about 1 GB |
| | **Shard 0 and the account's gateway** | A move sends them on |
| The margin in the credit check | A pass over the portfolio after each mark | Not constant |
| | **The last gross margin plus an eighth, while no lot margin has grown by more** | A pass only near the limit. No result depends on the cache, so snapshots omit it |
| A close of a hedge | Always passes | A client builds a large spread, and closes one leg |
| | Passes if it lowers the requirement alone | Twenty closes of 5 lots each lower it, and together break the hedge |
| | **Also after the live closes of its side, or else needs credit** | An account at its limit cannot unwind a pure spread without more credit or an exemption |
| A file of 90,000 rows | One command (built) | 7 to 13 s. Shard 0 spent 0.2 to 0.8 s parsing and 0.4 to 1.1 s applying, and its leader lost office several times |
| | **Parts of 2,000, all validated first** | 14 and 17 s, and no election. An interruption can leave some parts applied |
| A member's rate limit | Lent like credit | A round trip for a limit that guards a gateway |
| | **The same rate at each gateway** | A member on several gateways gets a multiple |

Listing the 90,000 rows took 5 s, and a single command about 1 s, with the start of the JVM. All ran at full size on 32 cores with a load average near 100.

## CPU time

Separate runs of `benchmarks/run state-machines` with and without `--limits` varied by over 30% on that machine. So one process applied both sets of logs in turns of 50 ms.
The figures are the thread CPU time of all three roles with every check on, over that with none.

| Build | Rounds |
|---|---|
| Every check reads the table's rows, the bit set of products and the protections' arrays | 1.108, 1.082, 1.091 |
| **A summary in the table's object, the lowest band and value in the protections', and the rate's interval in the member** | 1.011, 1.020, 1.033, 1.092 |

The profile showed cache misses, not arithmetic. The parts of the second build were not timed separately. Its median is within 5% and its worst round is not, so a quiet machine must confirm it.
The benchmark's limits are the member's own, so few accounts come near one and take the exact path.
