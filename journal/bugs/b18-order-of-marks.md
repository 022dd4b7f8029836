# B18: an earlier mark overwrote a later one

**Found by** a tester, a model, with the script `ledger/older_mark_overwrites_newer`.

**How it showed.** A `--whole-product` mark waited for a paused engine. A later mark of one month on another engine completed, and was overwritten when the first
engine resumed. A mark of a contract whose listing was in progress returned 200 and was applied later.

**Cause.** The engine stamped an anchor when it applied it. Commands were also planned from marks that lacked the commands still in flight.

**Fix.** Shard 0 gives each command a hybrid clock's stamp, which orders the anchors. The engine's stamp still orders an anchor among trades. Shard 0 plans a product's mark, a
listing and a settlement at marks from the prices that earlier commands have set (`CommandedMarks`). A mark completes only after the listing of its contracts.

Holding a mark back until the product's previous one is complete was rejected on paper: a stopped engine would block the marks of the others. Ordering by change
number fails for marks that are sent straight to an engine.

**Tests.** `MarkOrderTest`. Two cases of `ListingTest` required the early response, and now require its absence. The script passes.

**Limit.** A mark that is sent straight to an engine and a command are ordered by their clocks if neither group has heard of the other's mark yet.
