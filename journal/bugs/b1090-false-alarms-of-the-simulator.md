# B1090, B1091: two false alarms of the simulator

Seeds 43000000 to 43000999 had four failures at eee1e198.

## B1090: the feed's workload did not expect a refusal (fixed)

Seeds 43000291, 43000411 and 43000809. `FeedWorkload` draws its prices from the opening daily limits. Once those have been narrowed, an engine correctly refuses a price
above 4 times the current limit, and that exception ended the run. The workload now continues if a price of the batch is outside an engine's range, and fails on any other refusal.

## B1091: the hedge run counts a paused shard's old entry as recent (open)

Seed 43000219: "accepted orders can raise the requirement", with 24 cents spendable in a margin call. No order of the member was accepted.
Its shard was paused from 0.003 s to 8.507 s, and then committed an entry with the log time 0.0016 s, which precedes the new mark.
`HedgeRun.hasRecentEntry` measures an entry's age from its commit, so it counted the pool's 24 free cents. The next entry, 0.3 ms later, has the mark and nothing free.

The age should count from the entry's creation. The log time cannot give it, because it omits intervals without a leader.
