# Gaps in ordered decisions and repetitions (B631 to B634)

A decision number counts only against a command that was decided before the other applied ([B508](b508-last-decision-stands.md)). So it orders nothing unless
the command's ledger time is from before the decision. Three senders broke that.

| Id | Problem | Remedy |
|---|---|---|
| B632 | The Java client read the time with a query, which can be delayed behind a later command | It subtracts the query's duration, as the `desk` command does |
| B633 | A Java command with an explicit, earlier time got the process's newest number. It reversed a later block, which 0.4.0 had rejected | It has no number |
| B634 | An HTTP request with a number and no time got the time of its arrival | It is refused |

Letting the number decide alone would fix B632 and B634 too. But a sender whose numbers fall, as after a clock was set back, could then block nobody.

The cost of B632: log time omits an outage, so a command that waits through one can seem older than another sender's change from just before it. It is then rejected, with the advice to repeat it.

B631: a settlement ends exemptions and replaces marks and price limits, but a repetition of those commands still reported them as in force.
