# Contradictions in the manual of 0.3.0

A model listed 21 places where the documents of release 0.3.0 contradicted each other. Another model checked each against the manual and the code of 0.4.0.
It read the code, and ran tests only for 11 and 13.

| No. | Subject | Verdict |
|---|---|---|
| 1 | Withdrawals with an engine down | Already right: they fail after 30 s (`Withdrawal.TIMEOUT_NS`) |
| 2 | Settlement prices off the tick | Already right: `Contract` allows them, and the example error now names a limit |
| 3 | Position limits or funds first | Text corrected in escrow.md: a denied order asks its engine first (`CreditCheck.needsLimitVerdict`) |
| 4 | Validation or `overloaded` first | Text corrected in gateway.md: `LoadShedder` precedes the table's checks |
| 5 | Which replace overtakes | Already right: both sentences agree with `ParkedRequests.canOvertake` |
| 6 | An unfunded close | gateway.md names the reserve. The changelog's entry for 0.3.0 means the loss, and has to say so |
| 7 | What a close freezes | Text corrected in formats.md: its loss and the reserve |
| 8 | An exact reserve | The search no longer misses a subset (B15). formats.md now names the upper bound at the search's limit |
| 9 | Every order that fits is accepted | The limit of 250 searches is gone. A stale feed means an unreachable engine, so formats.md now says "every group is reachable" for "no partition" |
| 10 | Reducing replaces always pass | Text corrected three times: each sentence meant one check, of a shortfall, of credit or of an overload. A halt and the limits refuse them as documented |
| 11 | Cancels have no limit | **The code broke the promise**, and an earlier edit had weakened the text. Fixed: [B207](bugs/b207-fix-cancel-overloaded.md) |
| 12 | Cancels within 1 s in a flood | **The code breaks the promise** beyond the rate at which a gateway can reject. The promise stays, and [B62](bugs/b62-cancels-behind-excess.md) is open |
| 13 | One broken link cancels no order | **The code broke the promise** twice. Fixed for a fill's top-up ([B205](bugs/b205-broken-link-cancels-top-up.md)), open for a close reserve ([B206](bugs/b206-broken-link-cancels-close.md)) |
| 14 | A replaced token at a fenced gateway | Already fixed in the code (B22): the command waits for that gateway |
| 15 | The first result of a transfer | Already right: protocol.md names the 20,000 ids of `TransferHistory` |
| 16 | An account event for every request | Text corrected in gateway.md: or a `RequestResult` |
| 17 | When `accepted` follows | Already right: formats.md names the undecided order |
| 18 | Old clients keep working | **The code breaks the promise** for Java clients before 0.3.0 after a listing. The promise stays, and [B49](bugs/b49-expiry-without-event.md) is open |
| 19 | Orders of a lost gateway | Already right: simulation.md says "all three replicas" |
| 20 | 5 s to return | Text corrected in cancels.md: FIX adds three heartbeat intervals |
| 21 | Cash | Text corrected in formats.md: it includes settled profit |

## Where the manual promised more than holds

The same list has 14 places where the documents promise less than the requirements. Four summaries omitted a limit that the detailed page states:

| Page | Sentence | Correction |
|---|---|---|
| guarantees.md | A deposit is usable within 1 s | With an engine down, it first covers what the member could lose there. Never accepting wrongly wins |
| guarantees.md | A price move binds within 2 s | A new mark does, and at a cut-off gateway the end of its lease. A move counts once the mark follows it |
| guarantees.md | A response once the request's group has a majority | A cancel, a replace or an undecided order also needs its engine |
| architecture.md | A failure delays only one group's accounts or contracts | It also delays requests that need the credit which that group holds |

For the other items, the summaries agree with the pages or link to their exact meaning. The measured figures were not checked.
