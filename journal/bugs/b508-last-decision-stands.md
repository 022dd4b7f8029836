# The last decision stands (B508)

## Problem

Behind a paused node, a console's Release and its later Block carried the same ledger time, that of the last poll. Shard 0 rejected
whichever arrived second, which was the Block in 3 of 5 tries. The `desk` command sent no time at all. The node read one after the
pause, so a release that had waited in its socket counted as newer than a block that had gone through another node.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Abort the earlier request in the console | Needed to free a connection, but a node may already have sent the command on |
| Compare the commands' ledger times | A console's time is a lower bound and a node's an upper bound, so an earlier release can have the later time |
| Order a user's commands by the senders' wall clocks | People share the first operator's token, and a browser's clock can be minutes off |
| A number for each sender, and otherwise a restriction wins | Chosen. It needs no common clock, and an unknown order errs towards stopping |

The cost: a delayed block now applies after another sender's later release, which 0.4.0 rejected.

## Details

- The `desk` commands of a host are one sender, numbered by its wall clock. The first draft would have rejected every command, blocks too,
  after that clock was set back. A number now counts only against a command that was decided before the other applied.
- One record for each setting was not enough. A sender's delayed block hid another user's block, and its delayed release then reversed both.
  The record also keeps when another sender last changed the setting.
- All marks of a product were one setting. Parallel `desk mark` commands for different contracts would have rejected each other, so a mark's
  setting is now its contract.
- A failed release no longer opens its dialog, because the console cannot know that the user has since blocked through another interface.
