# Revoking a token on every node

[One store of users](users.md) has replaced this design.

Before: a node that started with an outdated `node-credentials.toml` gave 200 to a revoked operator token. Now all 9 replicas of
`TokenRevocationTest` give 401, although all have the outdated file and three have empty disks. The cost is 67 bytes for each token in
each snapshot, and nothing on the order path.

## Problem

A token was revoked by editing the file on every host. The documented host replacement installs the bundle of the day of
`cluster init`, so the revoked token could withdraw money through the new host.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| Tell the operator to copy the current file | One forgotten step restores the token |
| A desk command that revokes through shard 0 | Editing the file would still look like a revocation, and not be one |
| The leader's file replaces a replicated list | A leader with an outdated file restores old tokens and revokes new ones |
| Replicate only the hashes that an edit removes | Misses a token that was revoked before the upgrade, and is still in a bundle |
| **Replicate the first leader's list, and after that only edits** | An outdated file in a new directory is no edit, so it changes nothing |

A replica stores the hashes that it has seen in its data directory, so an edit while it is stopped counts too. Each group keeps its
own registry, so a revocation needs no other group.

A token must be in the local file and in the registry. Accepting it from the registry alone would spare copying the file to a new host,
but a leader with a new directory would then accept a token that was just removed from every file.

A file that is read while it is being written could revoke tokens for ever. So a node reloads it only after it has been unchanged for 1 s.
Copying an outdated file over a running node's is an edit: it revokes the newer tokens, which errs on the safe side.
