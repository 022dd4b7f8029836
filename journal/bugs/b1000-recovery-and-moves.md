# B1000 to B1006: faults of backup, recovery and account moves

They were found by following the drills on processes, and by reading the features against each other.

| Id | Fault | Fix |
|---|---|---|
| B1000 | A recovery skipped only the sequence numbers of existing accounts. FIX `OrderID`s, the `ExecID`s of rejects, and the numbers of an account that was added again or left a lost gateway repeated those of the lost interval | The gateway keeps the sum of all skips. FIX order ids skip a sixteenth, so that they stay within a move's range of 2^40. The desk's order ids can still repeat |
| B1001 | After a promotion, a standby that was started with an empty directory confirmed the first site, which then accepted a deposit beside the new one | Only a standby that has a log confirms |
| B1002 | A command that was in progress at the checkpoint was missing from `lost-changes.jsonl`, although the recovery's fence can reject it | It is listed, and the drill repeats commands under their keys |
| B1003 (open) | A checkpoint needs a log of every group, so a gateway that has lost its disks prevents all later backups | It needs a way to retire a gateway, or to rebuild a fenced one from its peers' channel positions |
| B1004 | `recover` looked for a running cluster only at the addresses in the backup | It also asks those in the backup's origin |
| B1005 | `POST /account-moves` demanded a field `type`, which only the command line sent | A record for the body |
| B1006 | One flipped bit in a survivor's segment moved the checkpoint back by 51 s without a word, and one in a standby's gave an error about two other groups | `recover` names the log that ends first |

The drill entered lost trades with the effect `auto`. For 612 trades that gave 230 rows of wrong gross positions; with the recorded effects every position equals the lost cluster's.
