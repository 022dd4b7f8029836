# An independent check of a member's funds

B500 to B502 passed 10,000 simulator seeds. The simulator's accounts held at most five lots a contract, which a permitted step covers, and the audit judged closes with the product's own calculator.

`simulation/funds` adds a run with hedges of hundreds of lots and a model that has its own margin formulas. The promise is that no set of accepted orders can raise the requirement above the equity.

| Question | Options | Choice |
|---|---|---|
| Whose positions? | A client's events; the engines' messages | The messages. The shard frees a close's margin before the gateway knows the fill, so events would give false alarms |
| Actual or possible fills? | Fill a random subset; enumerate | Enumerate the extremes of each side after every commit. A wrong accept is then found without the fills that realize it |
| Moving marks | Value each order at its own marks; count only orders sent 2 s after the latest change | The latter. An order that preceded a move may rightly exceed the funds afterwards |

The model is lenient in three ways: it permits one step of ten lots, it counts a gain as equity, and it checks nothing while a new rate or a settlement is in progress. All its orders are at the mark, so it
does not check frozen losses.

| Workload, on the rules of 0.4.0 | Failing seeds |
|---|---|
| First version | 0 of 100 |
| One preferred kind of fault a run, few trades of the member with itself, and a withdrawal followed by closes | 8 of 1,600 |
| Three times the requests, and deposits that end a margin call | 11 of 2,000 |

*Wrong guess: more requests find more.* The rate depends on the sequence of faults and changes. Traces of the failures showed closes at the old mark of another leg (B501), closes after a settlement behind
a cut link (as in B500), and a new bug. None showed B502.

**B620.** With the shard paused for longer than the lease, a mark took the member beyond its funds, and closes that raised the requirement by hundreds of lots still passed from the gateway's slice. A close now
takes no funds without a lease once a mark has changed.

**B621.** One of 1,000 seeds failed on the new rules, at constant marks: a requirement of 280,638 on an equity of 254,894. After a fill, an account's new bound can exceed its reserve, which is harmless because the earlier bound still holds.
A further close then passed without funds if it needed nothing by itself and did not raise that loose bound. But it undid a spread that the account's other orders could form. That exemption now applies only
to a deficit that is being funded or that the shard holds.

After that fix, 3 of 4,000 seeds of this run failed:

| Seed | Cause | State |
|---|---|---|
| 7000677 | The audit took a step for a wrong accept, because an earlier reserve funded a part of it. The unfunded 816.50 were within a step of 1,160 | The audit now compares the unfunded part |
| 7003430 | **B622.** A cut-off shard's hold limits new credit, but recalls no reserve. A new close fitted the reserve of an order from before the move | Open. No fix was tried |
| 7000860 | **B623.** An operator marked a contract 22% down, beyond its limit of 10%, while its owner was cut off from the shard | [Fixed](bugs/b623-mark-beyond-the-bounds.md) |

[B622 and B700](bugs/b700-b705-closes-on-unfunded-reserves.md) and [B623](bugs/b623-mark-beyond-the-bounds.md) were fixed later.

## Large accounts, losses and spendable funds

The run now also has large accounts, `auto` orders, steps, closes with a loss, changes of spreads and calendar charges, and two shards. It requires that the worst requirement plus the funds that the member can still spend
fit the equity, which finds margin that is freed too early without the orders that would spend it.

A draft of that check failed 9 of 600 seeds at moving marks. All nine were its own errors: seven counted the hold for a stale feed as spendable, and two the funds of a group that had committed nothing recently.
The trace of one of the seven showed B702, which the hold happened to cover. After the fixes, 2,000 seeds passed. Seeds reach other cases after any change of a message, so scripted tests replace the pinned ones.
