# B911: an order traded in the entry of a recovery

**Problem.** A recovery gives each engine shard 0's backlog, whose last message is the halt. A grant in that backlog resumed an order that waited for it, and the order traded with a new
trade id. The lost cluster may have made the same trade, which the recovery then reports as lost. Simulator seed 1 showed it ("nothing trades before the market resumes")
once the order protections had changed its course.

| Option | Result |
|---|---|
| Apply the halt before the backlog | A resumption in the backlog would lift it until the recovery's own halt |
| **The matcher refuses every contract in the entry that has `BeginRecovery`** | No snapshot changes, because the halt is in force when that entry ends |

`EngineTest.grantInTheEntryOfARecoveryCausesNoTrade` covers it.
