# B940, B941: found by recovering a simulated cluster

## B940: a trade during the recovery

This was also reported and fixed as B911. Seeds 2000, 2070 and 931007 had a new trade in a cluster that should have been halted. The lost interval usually has the same trade, so the desk would have entered it twice.

An engine's recovery entry has shard 0's backlog in order, and the halt and the fences come last. A grant before them completed a replace that waited for lots of a position limit, and that replace traded.
The matcher now counts as halted for the whole entry. Repeating the fences as commands before all messages (ffa4b9a4) passed the three seeds too, and took more code.
`CheckpointTest.grantInTransitLetsNoOrderTrade` has such a replace.

## B941: a false violation of a position limit

Seed 2015 failed the audit of the recovered cluster with 34 lots against a limit of 33. The shard was right: 27 held, 7 lent to engines, and -1 to a fenced gateway, which had returned the lot of a close whose fill was still in transit.

After a snapshot, the audit counted a fenced epoch as reclaimed, which drops a negative loan too. Any snapshot within a fence could cause that, and every recovery starts from one. Such an epoch now counts until the shard reclaims it, which is also stricter for positive loans.
The seed passed with only this change. There is no scripted test of it.
