# Leaders follow speed

## Problem

With 20 ms added to what a leader's host sent, or its disk capped at 100 operations/s, that gateway's p99 stayed at 3 to 4 times its
normal value for as long as the fault lasted. After any failover, nothing moved the leadership back either.

## Options

| Option | Verdict |
|---|---|
| The leader hands over when its commit latency rises | It cannot tell its own host from a slow majority, or from load. Not built. |
| The leader compares its round trips to the followers | A delay on its own host lengthens both alike. Not built. |
| **All three exchange probes, and report their disk and timer delays** | Chosen. Three round trips give each host's share. It costs six small messages per group every 50 ms. |

A leader looks slower than a follower by its role alone, and a rule that ignores that rotates the leadership for ever:

| Bias | Remedy |
|---|---|
| A paced or busy leader reads probes late | The minimum of six round trips |
| A leader's own work delays its timers | Discounted while its thread is more than half busy |
| A standby syncs five times a second, so it is late to see a shared stall | The leader must be slower than both followers |
| A standby stays under a cap on operations | Before a return, the preferred replica syncs every entry for 2 s |
| A starved host runs a follower's little work promptly | It keeps reporting its delay as a leader, with fourfold backoff |

## What went wrong

- In a simulation in which whichever replica leads is starved, the leadership changed 46 times in five minutes. We first blamed a reset of the
  backoff, and fixed that without effect. The cause was the return rule: the preferred replica's penalty was no worse than the equally slow leader's
  delay, so it got the leadership back every 12 s. A replica with a penalty now gets no return, and the test allows fewer than 20 changes.
- On three real processes, a leader handed over in the second in which a restarted replica returned. The likely cause: its round trip to the cold process was
  long while the other follower had no sample yet, and the formula charged half of that to the leader. One slow link has the same effect. A host's share is now
  at most the shorter of its two round trips.
- With a load average above 100 and a saturated disk, six groups on three processes handed over about 35 times in a minute. Syncs took 10 ms to 1.3 s, and each
  long stall hit one replica at a time, so the leader was really slower, but never for long. The leader is now compared with the followers' recent peaks, and must
  stay slower for longer the slower they are.

## Results

`LeaderPlacementTest`, in simulated time: for 20 ms of delay, 10 ms syncs or up to 20 ms of waiting for a CPU, one handover within 1 s, none
in the next 40 s, and a return within 12 s of the end. The same slowdowns on all three hosts for 50 ms to 10 s cause none.

The thresholds (twice plus 3 ms, 220 ms, 10 s) are first choices; no alternatives were measured. A host that is less than 3 ms slower keeps its leaders.
