# B16: a roll put the marks back at yesterday's price

**Found by** a tester, a model, with the script `reports/roll_resets_mark`.

**How it showed.** The front month had fallen to 93. Ten rolled lots made the next month the lead, and its mark and the back month's jumped to 100: a false
margin call, and an accepted order of a member that was short of margin.

**Cause.** Every computation judged all earlier trades by the *current* lead and minimum volume. The new lead had few trades, so its anchor made up the rest.
The same mistake elsewhere: trades within one member could raise the open interest, and with it the minimum volume from 20 to 500 lots, which took a mark
from 93 to 99.75.

**Fix.** The engine fixes a trade's effect when it happens: its share of the minimum volume, and whether it is a lead trade. The implied prices average the
*product's* latest lead trades, whichever contracts they were in, and one median rule gives every mark, the lead's too. A new lead that trades at a basis keeps it, so its
trades do not drag the other months. The marks remain a function of the set of events, so all groups agree.

| Option, compared on paper | Outcome |
|---|---|
| Change the lead only at a settlement | 20 lots in an idle first month move the busy month again |
| The engine that sees the change anchors all contracts at their marks | An engine that is cut off from the old lead's engine anchors them at stale prices |
| No basis | A roll with the months at 100 and 95 marks the old lead at 95 for 1,000 lots, although it trades at 100 |
| The basis is the new lead's own mark less its implied price | A fall that starts in the next month becomes a basis, and idle months miss it all day |
| **The basis counts only if the new lead's trades before and after the old lead's last trade both show it** | Keeps both cases. One lot can only reduce it |

**Tests.** `MarkStabilityTest` (rolls, basis, open interest), and `MarkPropertyTest`, which failed on all of its 20 seeds before. `PlainMarks` and the verifier's
`ProductTrades` follow the new rule. The script passes.

**A fix that failed.** Three new fields made every `MarkTrade` 20 bytes longer, and `OverloadTest` then rejected orders at the normal peak of a slow disk. A lead
trade without a basis now has a message of its own, 4 bytes shorter than before.

**Cost.** A trade outside the lead takes 20 more bytes in the feed, a retained trade 64 bytes of memory instead of 48, and a lead trade is also added to its product's
window. The verifier replays a product that traded on one engine (`MarkReplay`). If the lead may have changed between two engines, a history does not show what each
had heard, so it needs closing marks, as it did for most histories with two traded contracts. Its range of possible marks ignores a basis.
