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
