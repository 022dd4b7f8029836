# Price protection

In 0.2.0 a market close of 10 lots against a bid at 50, with the mark at 100, turned an equity of 1,000 into -4,000. A member in a
margin call could not close at the mark with the daily limit as its price. Only the last option was built.

| Option | Problem |
|---|---|
| A market order freezes its loss at the daily limit | A member in a margin call could then not close at all |
| The engine takes the loss of each trade from its slice | Needs the account's portfolio at the engine, to know the margin that a close releases |
| An unfunded day close rests at its protection price, as at CME | Its events would show a price that the client did not send |
| The gateway sends the worst secured price, and the order does not rest | A funded market order stops there too. A limit order goes further |

The engine is unchanged. An opening market order may lose its whole frozen margin, where a limit order freezes what exceeds half of
it: with half, a market order would no longer reach the daily limit at a margin rate and limits of 10%.
