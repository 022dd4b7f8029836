# Users within a member, in one store

## Problem

One token traded all of a member's accounts, and got 403 on the member's own kill switch. One client's FIX mass cancel removed another's order.

Tokens lived in each host's file and in each group's log ([the earlier design](token-revocation.md)). Eleven bugs came from reconciling the two copies: B21 to B23,
B44, B91, B132, B172, B177, B195, B196 and B300. Thousands of users that members manage cannot live in the hosts' files at all.

## The store

Commands at shard 0 change it, and the existing rollout copies each change to every group. The classes that hold and reconcile tokens went from 813 lines to
about 620, which also cover roles and accounts. Only the options in bold were built.

| Question | Option | Result |
|---|---|---|
| The first users | Put them into the opening data | An upgraded cluster has none there, and the opening digest would change |
| | **Shard 0 imports the file. Until then a group reads the file itself** | A first start or an upgrade needs no shard for a logon |
| A lost operator token | A token derived from `peer_secret` | Cannot be revoked without stopping the cluster |
| | Import every unknown hash at each start | An old host bundle could replace the operator's token |
| | **Import once for each `revision`** | An outdated file does nothing |
| A restore | Delete `revoked-tokens` too | A restore would revive removed users' tokens |
| | **Keep it as a plain list** | Shard 0 revokes again what the list has |

What it costs:

- An operator's token cannot be revoked while shard 0 is down. An edit of the file could do that.
- The lines that dated the tokens of 0.3.0 (B196) are gone. They covered only a backup of 0.3.0 on whose later data 0.4.0 had run. The manual's restore now has one step for all such backups.
- Removing a line from the file looks like a revocation and is none. The file's header and the upgrade steps say so. A new hash that is ignored is logged.

## Authorization

`Permission` says which roles have what, and `Authorization` which permission each frame and request needs. A route cannot be added without one, and the router checks its `{member}`.
The API calls the groups with its user's token, so a mistake in a route grants nothing but a cached overview. Two tests list every route, request, command and frame.

An order costs one lookup in an immutable hash set. A bit set would take 11 KB a user at 90,000 accounts, in each of a node's 68 replicas.

Found while reading the code for ways around an account list:

| Way | Answer |
|---|---|
| An event has its request's id, which reveals the sender's `clientId`. A user of one shared account could take the session over, and cancel its orders by disconnecting | A `clientId` belongs to a user. The user's number sits above the member's index in the existing field, so no stored format changed |
| Filtering a page afterwards leaves another account's order id in its cursor | The gateway filters |
| A FIX session has stored reports, and is found by its CompIDs | The user is part of its identity |
| A second Logon on a FIX connection can turn a drop copy into a trading session | The gateway checks the role, not the node |
| A member could read, or take, an operator's idempotency key | Its keys are logged with its name in front |
| A member could fill the 1,000 kill switches in progress, or evict the operators' history | It has bounds of its own |
| More users would multiply a member's share of a node, and a trader's queries could delay the kill switch | Budgets stay with the member, and its risk users have a second one |

A first plan closed a connection whenever its user changed. That would cancel a trader's cancel-on-disconnect orders for gaining an account, so only a new role or token closes it.
The Java client then needed two things. It assumed that a directory only grows, and would never have learned of an account that replaced another. And it holds an event until it has
the account's name, so a connection's directory keeps the accounts that its user has lost since the logon.

A user who replaces its own token loses the session that would report the outcome. Keeping revoked sessions open for that one query would weaken the revocation, so the command line repeats the request with the new token.

## Times

The preset `tidemark` (68 groups, 90,001 accounts, 993,829 positions) with 5,328 users, whose lists cover all accounts, and no order traffic. All 204 replicas shared 4 cores of a machine with a load average of 44 to 88,
so these are upper bounds and no benchmark. Stolen time was not recorded. Each is one HTTP call, or all pages of a list, for the largest member: 14,894 accounts and 835 users.

| Request | Calls | Median, ms | Maximum, ms |
|---|---|---|---|
| Add a trader with 18 accounts, eight at a time, all members | 5,099 | 79 | 1,096 |
| Add, change, replace the token of, remove a user | 20 each | 74, 83, 68, 60 | 481 |
| Add a user with 10,000 accounts | 5 | 162 | 476 |
| The member's kill switch of an account, of the member | 20 each | 71, 74 | 171 |
| The member's history, its kill switches | 20 each | 57, 59 | 386 |
| The member's users, all users | 5 each | 392, 196 | 491 |

| Median of 5, ms | Accounts | Orders (none) | Positions | Cancel-all |
|---|---|---|---|---|
| A trader with 18 accounts | 123 | 81 | 69 | 154 |
| A trader with 10,000 accounts | 525 | 156 | 6,987 | 1,856 |
| The member's token | 949 | 465 | 9,581 | 270 |

A trader's cancel-all is one command for each account at each engine, which is why 10,000 accounts take seven times as long as the whole member. A selection by user inside the engine would avoid that, and was not built.
