# Two top-ups that alternated without end (B635)

**Found by** simulator seed 630012, whose channels never became empty.

After a rise of the margin rate, an incoming order and a resting order of another member can both need a top-up. The engine releases one grant while it claims the other.
If a slice's allowance is no more than the claim, that release sends part of the grant back to the shard. The two claims then alternated, at 400 requests a second,
and each grant for the resting order renewed the incoming order's deadline. That order neither traded nor ended, and its account's later orders waited behind it.

| Option | Verdict |
|---|---|
| Hold the first grant during the second claim | The orders would trade, but the engine needs new state, and a recall must wait for held credit. Not built |
| Renew the deadline at the trade instead of the grant | Chosen. The wait ends within 700 ms, with `credit_unavailable`, which is a false reject |
