# B910: a long command could not be repeated with its key

**Problem.** The API asks shard 0 whether a repeated command is superseded, and that query holds the whole command. The client refused every request over
60,000 bytes except a submission. So the repetition of a completed long command, such as `add-accounts` with about 1,000 rows, got status 400, which
means that nothing has changed. `LimitsTest.longFileAppliesInPartsUnlessAnyRowIsInvalid` showed it with a part of 93,000 bytes.

**Fix.** `ClientCore.sendAdminCall` exempts every request that holds a command. The nodes already accepted such frames from each role that may send one.
Sending only the checksum would not do, because shard 0 derives the command's settings from its rows.
