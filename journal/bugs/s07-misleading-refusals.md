# S7: three wrong refusals

**Found by** testers, both models, by reading. **All three are reproduced and fixed.**

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rich member's close was cancelled as `insufficient_funds` while its shard was down | Every protected close had that reason | The order remembers that its claim timed out, and ends with `credit_unavailable` | `CloseFundingTest.protectedCloseNamesAnUnreachableShardAsTheCause` |
| A fenced gateway rejected by a halt that had ended | Validation preceded the confirmation of the epoch | A reason that depends on a setting waits for that confirmation | `OutdatedStateTest.fencedGatewayRejectsNoOrderByASettingThatItMayHaveMissed` |
| A halt cancelled the resting order of a replace that waited for lots | The engine checked the halt before the wait, and then entered the order anew | It checks again when it decides the replace | `OutdatedStateTest.haltRefusesAReplaceThatWaitsForLotsAndLeavesItsOrder` |

A gateway that is cut off from all groups does not know of its fence, and still validates by what it has.
