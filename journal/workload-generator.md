# The workload generator

## Hitting a utilization

"At 90% of its credit" has to hold at any rate and size. Sizing orders to a fixed equity needs feedback, and a closed formula misses bursts and fills. So the traffic is generated first, on a model book, and equity is derived from its peak.

The model cannot know which resting order takes a fill in a real cluster, since milliseconds decide queue order. That ruled out three ideas on paper:

- Cancelling only orders that the model has not filled would leak the others. Every order is cancelled.
- Closing positions that the model opened would be rejected at random. `close` draws only on carried lots.
- With small, short-lived quotes, accumulated positions would be most of the market maker's use, so the peak would come once, at the end. Quotes of 10 to 50 lots that live 1 s keep the use near its peak. The lifetime also decides what is attainable: at 100 ms, a cancel latency of 11 ms alone would exceed 100% at a nominal 90%.

On a real `small` cluster, `ordinary` gave 804 fills for 8,000 orders and no rejects.

## Speed

The first version took 122 s for the `tidemark` preset. The guess was garbage collection, but pauses were 0.3 s of a 15 s tape. Stack samples of a 10 s tape pointed at cache misses. The machine was shared and its load rose from about 10 to 40, so the figures are rough, and the first four changes were timed only together.

| Change | Samples of 10 ms, before and after |
|---|---|
| Timeline in 1 ms buckets instead of one heap | 367 to about 100 |
| Quantile table instead of binary search for Zipf draws | 120 to under 32 |
| Revalue changed accounts every 100 ms, not twice per fill | 179 to under 64 |
| Lazy removal instead of a linked hash set per level | 342 to 261: finding the best order now read every dead one (89 to 192) |
| These four, on generation time | 18 s to 13 s |
| Format the tape in parallel | writing: 4 to 7 s, down to 3 s |
| Clear a removed order's slot instead | not timed by itself |

The full tape now takes 57 s, still on one thread apart from the writing. Huge pages gave nothing (60 s); with a 256 MB young generation too it was 51 s. Each is one run, so the launcher is unchanged. The next step would be to generate products in parallel and merge them.

## Speed

A full-size tape of 20 s, in memory. CPU seconds of the busiest thread or chain of tasks, with 3 s of set-up, at a load average of 25 to 110 on 32 cores.
The first row takes about half as long on the idle machine. One run each; the first four ran at the same time as their predecessor.

| Step | Seconds | All threads | Tape |
|---|---|---|---|
| Before | 69 | 69 | |
| Linked price levels, a list for each microsecond in place of a heap, prefetched orders, dense lots for market makers | 31 | 31 | identical |
| Transparent huge pages | 28 | 28 | identical |
| Peak use on a second thread, and `Math.log` where it cannot change the result | 22, against 26 | 27 | identical |
| Eight partitions of the products, which each draw all arrivals | about 9 | 55 | differs from 100,000 orders/s on |
| The arrivals are drawn once | about 9 | 30 | the same statistics |

The last two are the commit "Draw the arrivals once for all partitions" and its parent. A tape of 120 s took 55 s of wall time at a load average of 56.

The profile of one thread was flat, and nearly all cache misses. It cannot be divided further with identical output, because the number of random draws
depends on the fills. Lower rates keep one partition and their tapes: 40 combinations of scenario and options were compared byte for byte.
Each partition steers its own fills to one for ten orders. Seeds 1 and 2, 5 s, with the same result on 2 and 32 cores:

| | Replaces | Cancels | `ioc` | Market orders | `MAKER`'s equity, millions |
|---|---|---|---|---|---|
| One partition | 1,786,703; 1,788,418 | 1,419,472; 1,423,595 | 47,843; 47,224 | 4,756; 4,682 | 3,871; 3,804 |
| Eight | 1,783,165; 1,786,270 | 1,420,773; 1,422,748 | 47,867; 47,517 | 4,611; 4,568 | 3,753; 3,938 |

The peak use is now the longest chain (6 s). Packing each column's chunks into the fewest bytes cut a row from 27 to 19 bytes. Parsing
`tape.csv` in blocks cut the reading thread from 7.9 to 3.1 s for 10 s of tape.
