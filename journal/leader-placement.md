# Leaders follow speed

This is the rule of 0.2.0. [A fixed order of preference](leader-order.md) has replaced its thresholds.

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

## On real processes

One run each, at commit 57340d7, on 32 cores that other work kept at a load average of 40 to 170. The clusters got a fraction of
the cores that they needed, so these figures show behaviour under overload, and say little about the targets. Cut-offs were not timed.

```sh
benchmarks/run failover --rate 5000 --accounts 1000 --repeats 1 [--nodes 3]
benchmarks/run failover --rate 50000 --accounts 1000 --repeats 1 --skip-audit [--nodes 3]
```

| Times in ms | 5,000/s, 18 processes | 5,000/s, 3 nodes | 50,000/s, 18 processes | 50,000/s, 3 nodes |
|---|---|---|---|---|
| Audit | passed | passed | skipped | skipped |
| Healthy accept p99 | 14 | 83 | 85 | 1,802 |
| Kill: gateway, engine, ledger | 170, 192, 177 | 518, skipped, 958 | 131, 216, 170 | 2,769, skipped, skipped |
| Pause | 214, 151, 136 | skipped, 1,020, 395 | 143, 158, 226 | 1,622, 1,573, 1,121 |
| Handover | 20, 54, 36 | 120, 105, 95 | 1,540, 172, 107 | 9,503, 20,054, 1,816 |
| Starved leader: p99 in the first second, afterwards | 1,294, 1,524 | skipped | 72, 37 | 5,341, 4,882 |
| Starved leader: groups with a new term | 0 | skipped | 1 | 1 |
| New terms in 7 healthy seconds | 0 | 0 | 1 | 0 |
| `credit_unavailable` | 1 | 409 | 0 | 154 |
| Unanswered | 0 | 0 | 0 | 0 |

- At 50,000/s on 18 processes, the starved leader handed over within 1 s. The leadership returned 25 s later, which is the new term in the healthy phase.
- At 5,000/s it never handed over in 6 s. We did not find out why; the rule that waits longer while the followers are slow too is the suspect.
- In the handover that took 1,540 ms, the successor was elected after 4 ms. The rest is unexplained.

`benchmarks/run load --rate 50000 --accounts 1000 --duration 15` failed on false rejects with both placements, at a load average of 40 to 100:

| p99 in ms | Accept | Cancel, off the book | Cancel, confirmed | False rejects | Elections |
|---|---|---|---|---|---|
| 18 processes | 412 | 481 | 642 | 31,805 | 0 |
| `--nodes 3` | 2,990 | 2,929 | 3,564 | 289,219 | 0 |

### Aborted failover runs

Three runs with `--nodes 3` had aborted: two on a replica that was not ready after its restart, and one on a deposit that was not usable.

We suspected a needless warm-up, exclusion and handover loops. A reproduction at a load average of 200 showed none of them. The event loops
had spent 40 to 66 s of 90 s waiting for a core, and 2 to 4 s running. The restarted node listened after 16 s, was readmitted 3 s later, and then
replayed for up to 20 s; the benchmark allows 10 s in all. At load averages near 100, restarts took 16 to 27 s.
The benchmark now skips such a trial, prints the other figures and fails. It also checks every group before a fault, since a shared node hosts them all.

The unusable deposit did not recur. Our guess, a grant that always arrives after its order's timeout, was wrong in simulation: with syncs of up to 1.3 s or
400 ms of waiting for a CPU, at most the third order succeeded. Two other causes of `credit_unavailable` turned up:

- On the overloaded machine, gateways lost their leases without any fault, one for 1.7 s.
- After a denial, the shard divided a deposit among all holders, including lost ones. In simulation an order for the whole deposit failed for 9 s while
  another gateway was down, and for all 15 s while an unrelated engine was. A deposit now stays in the pool until a holder asks (`TransferTest`), which
  costs the first order at each gateway a round trip. A later sweep can still restore a slice to a lost holder.

### The longest commands at 110 ms

With 30,000 contracts on two gateways and two engines, at load averages of 180 to 225, one run each:

| | `desk add-accounts`, 100,000 rows | `desk settle` |
|---|---|---|
| 15 processes | 22 s; one election and two handovers | 11 s; no leader change |
| `--nodes 3` | 29 s; one election | 19 s; no leader change |

Both commands completed. All 30,000 contracts had their new prices, and the sampled account list and statement were right.

## Two terms that had to return

The simpler rule first judged persistence by the followers' current delay plus a constant. A shared disk that stalls the replicas in turn
then caused a handover, and so did a busy machine with an election timeout of 5 s. The followers' recent peak and the election
timeout are part of the duration again.
