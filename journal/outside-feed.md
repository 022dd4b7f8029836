# An outside price feed

## Problem

An operator could script `desk mark`, but the next trade replaced the mark, the script's token could move money, and nothing noticed when it stopped.

## Design

The options were compared on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who writes the mark | The product's owner engine, which gets the batch directly. It stays the [only writer](marks-from-one-writer.md) | An operator command for each batch: each would enter the history and wait for every group |
| A feed that stops | The age of its prices counts like the age of the owner's polls, so the existing rule of stale marks applies | A return to the trades: the small trade that the feed should exclude would set the mark again |
| Withdrawals | A feed confirms nothing | A batch as a confirmation: the feed's token could then release unconfirmed gains |
| The age | From the batch's own time | From its arrival: a feed that replays a backlog would look current |

The cost is that a stopped feed stops the product's closes too, until it resumes or an operator sets the source to `trades`.

With `--preset tidemark` and no orders, on a shared machine, 39 batches of all 256 contracts took a median of 8 ms (at most 13 ms),
and setting the source of each of the 64 products 136 ms (at most 627 ms).
