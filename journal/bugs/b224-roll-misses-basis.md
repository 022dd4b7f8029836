# B224: a roll at unchanged prices can miss the basis

**Found by** a tester, a model, with the script `roll_misses_basis`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** With the months at 100 and 108, all marks went to 108 when the second became the lead.

**Cause.** The evidence is lost if the new lead's earlier trade has left its window, if the previous lead's last trade was no lead trade, or if one of its last 20 lots disagrees.

All three come from deriving the evidence from windows at the change of the lead.

**Fix.** The evidence is state (`BasisEvidence`). At each trade of a contract that is not the lead yet, its engine records one sample of its distance for each new trade of the previous lead, whether that was a lead trade or not.
Only later samples displace them, and their median decides, so it takes 20 lots to show a basis and 20 to deny it. An operator's mark of the previous lead is a sample too, which replaces the special case for marks.
Before, an operator's mark of the previous lead did not override that lead's earlier trades.

| Option, compared on paper | Outcome |
|---|---|
| Every distance at the change of the lead is a basis | No roll moves a mark, but idle months miss a fall that starts in the next month all day (B16) |
| Every contract has a basis at all times | A month that anticipated a move would count it twice |
| Samples from all other contracts | A thin month with a distance of its own denies the basis |

**A second cause,** which 6 of 300 seeds of the new property test showed: a contract that was listed before the new lead's first lead trade copied that lead's mark without its distance, and lost the basis at that trade.

**A bug of the fix (B275).** Simulator seed 27262 found a mark between two ticks, which an operator cannot repeat. See [B275](b275-basis-between-ticks.md).

**Tests.** `BasisPropertyTest` draws rolls in both directions, trades of up to 2,500 lots, marks, listings and limits at unchanged prices. `MarkStabilityTest` has the three variants.
`PlainMarks` and the verifier's `MarkReplay` follow the new rule. The script passes in its three variants.

**Cost.** A trade outside the lead converts the price of each of the lead's new trades, up to 40 lots. Lead trades, shards and the feed have no new work. An engine keeps up to 40 lots of samples for each of its contracts.
A contract that is listed or marked between a roll and the new lead's first trade keeps its distance also if that turns out to be no basis, until it trades or is marked.

**Limit.** If the previous lead trades fewer than 20 lots between two prices of the next month, the trades are the same as those of a move that starts in the next month, and count as one.
A sample uses the single trades next to it, so one lot of the new lead at the previous lead's price can hide the basis. That is open, and `oneLotOfTheNewLeadErasesNoBasis` is expected to fail.

**A fix of that limit that failed.** Only trades of 20 lots recorded samples, and the price after a sample was that of the 20th lot. That passed the test. But a month that trades in single lots then recorded nothing
before its window had moved on: a roll with 150 single lots at 108 took all marks from 100 to 108, which is right today. It was reverted. A correct version has to keep pending samples until 20 later lots have traded, which was not written.
