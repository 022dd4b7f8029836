# Fences and changes while a group is lost

## Problem

Release 0.1.0 passed every simulator seed, yet five faults were reproduced on it: a gateway without a loan was never fenced;
a stopped engine delayed every change; a returning gateway traded before it had the changes that had completed without it; a
shard that had been cut off fenced every gateway; and a shard took its own outage for a restart of the cluster. The simulator's
last checks ran after all faults had healed, when each of these had resolved itself. `LostGroupTest` scripts them.

## Options

These were compared on paper, and only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| A returning gateway | Changes wait for every gateway | One dead gateway blocks the settlement |
| | Every order needs shard 0's lease | An outage of shard 0 stops the members of all shards |
| | Only a new epoch needs shard 0's first grant | Chosen. It also means that shard 0 knows every epoch with an order, so it can fence one without a loan. A fenced gateway stays closed while shard 0 is down |
| A stopped engine | Send every change to all groups at once | An engine could get an order of an account that it does not know |
| | Settings skip the stages and overtake freely | A replaced token overtakes its member's addition, which then overwrites it |
| | Settings skip the stages, and keep their order by subject | Chosen. Subjects are derived from the messages, so stored rollouts need no new field |
| A shard that is cut off | Never fence if all gateways are silent | If they are all dead, their orders rest for ever |
| | Probe the engines, and ask other shards how many gateways they hear | Chosen. A healthy cluster sends no probe |
| A shard's outage | End the 120 s at the first lease request | In a slow start, the first gateway would get the others fenced |
| | Ask whether any peer ran during the outage | Chosen |

## What the long faults found

- In 500 seeds, one failed (548 at dd01754). Shard 1 fenced a gateway but could not reach one engine. Shard 0 took the other
  engines' barriers as the fence and never sent its own, so nothing was reclaimed. A shard now forwards the fence.
- Two of the first 100 seeds restarted a whole group while a link between two of its replicas was cut, and the group did not
  resume. That matches the rule of recovery, which needs both peers. The run no longer draws that combination.
- `ChangeCheck` first read the gateway's epoch after the entry. Seed 462 at c58ef4a failed it on an entry that both accepted an
  order and ended the fenced epoch. It now takes the epoch in which the entry began.
- The first bounds of `protocol/changes` had 25 million states. Without transfers they had 4.0 million, and without the clock
  too 0.9 million. The first are now the large bounds.
- The eight planted bugs were caught at seeds 3 to 208; the start timeout is the rarest.
