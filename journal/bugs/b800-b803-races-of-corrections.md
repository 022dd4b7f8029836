# B800 to B803: corrections that race with other work

All four were found by reading the code. `CorrectionRaceTest` has their tests.

| Bug | What happened | Fix |
|---|---|---|
| B800 | A liquidation is parked for 250 ms while the closes that reserve its lots end. A cancel, a cancel-all or a kill switch then rejected it, so a defaulter could prevent every liquidation | Only a change of the account's group rejects a parked desk order |
| B801 | The engine ignored every cancel of a desk order, a shortfall's too. A transfer filled 3 s after a mark had put its receiver in a margin call | The gateway sends none for a member or a kill switch, and the engine obeys the others, except for a bust |
| B802 | A bust restored a hedge, and the gateway's confirmation overtook the fill. A freeze normally stands in for the missing gross margin, but a bust has none. The shard lent 5,000 too much | The gateway announces those lots like a retention, and the shard holds their margin until the bust's `CorrectionEnd` |
| B803 | A shard that owned both the member and the new group sent the moved lots to itself, but released expired lots at once. A settlement 2 to 3 ms after `set-group` stopped the shard for good with "only held lots expire" | A group's expired lots use the same channel |

B802's hold cannot wait for a trade id, because a bust repeats an earlier one. For the same reason, B702's hold had not applied to the close of a bust.

## Rejected on paper

| Option | Why not |
|---|---|
| B802: give a bust a new trade id in a second field | It lengthens every fill's two reports |
| B803: keep settlements and regroupings apart | A gateway that delays a regrouping would make a settlement time out |
