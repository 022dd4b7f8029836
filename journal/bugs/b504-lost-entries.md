# B504: the other groups went on after one had lost entries

**Problem.** The replica that applied the record of a loss threw an exception. In a shared node that stopped only this replica, so the other
groups accepted 1,252 more orders, which the prescribed restore discards. A process of one replica exited with the advice to replace its disk,
and named its peer by number (B531).

| Option | Result |
|---|---|
| Every node broadcasts once and exits | A node that is stopped or cut off at that moment never learns of it. An exited node has no status, and systemd would restart it |
| A message through the channels, and a state in each state machine | The lost group's channels are the broken part, and a group without a majority cannot log it. Three snapshots would change |
| **The process drops all peer messages, and sends the cause on every connection** | Chosen. No process has two replicas of one group, so nothing commits. It needs no leader, and works for any later connection |

The cause is in a file in each replica's directory, not the node's, so `cluster place` keeps it. A backup from before the loss lacks the file, so the restore needs no further step.

Orders get no rejection: a response follows a commit, and there is none. Clients see a cluster without leaders.

**Two proofs were unused.**

- A group that had lost only messages which it had *acknowledged* went undetected, and its channel stalled for good: the sender had discarded them. Each packet now echoes the
  highest acknowledgement, in 8 more bytes. A deposed leader sees the same mismatch, so here too only the commit of the record is the proof.
- Three damaged logs only left their group without a leader. The replica that knows a higher commit index now asks its peers for their last indexes. Only responses of one round count
  together: a lagging peer's old response, and a later one from a peer that has lost its disk meanwhile, would stop a cluster whose entry is safe.

A loss of entries that exchanged no message with another group still leaves no proof.
