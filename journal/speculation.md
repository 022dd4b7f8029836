# Shortening a fast commit

## Problem

On 16 cores at 300,000 orders/s the p99 was 4.5 ms, against a target of half the peer's. Timers in the nodes split the median
of 1.7 ms into 0.4 waiting for the previous commit, 0.75 for the commit, 0.3 applying, and the client. A sync took 0.44 ms
instead of 0.19, because five groups kept the one disk at about 6,500 flushes/s.

## Method

Other tenants of the host moved the p99 between 2 and 50 ms within minutes, so consecutive runs proved little. A throw-away
build switched between variants every 50 to 140 ms within one unaudited run, and kept a histogram for each. That gave
repeatable medians. Its p99 figures still varied by about 15%.

Two gateways beat three, which sync more often (p99 2.7 to 3.3 against 3.5 to 4.8), and one, whose thread is too busy (12 and more).

## What each change gains

Two gateways, one engine and one shard on a 32-vCPU AMD EPYC virtual machine with Linux 7.3. p50 / p90 / p99 in ms:

| Variant | A quiet run | A disturbed run | Kept |
|---|---|---|---|
| Apply after the commit | 1.57 / 2.28 / 3.5 | 1.82 / 4.2 / 8.1 | |
| **Apply during the commit** | 1.35 / 2.03 / 3.0 | 1.54 / 3.5 / 6.1 | Yes |
| Speculation, and engine and shard entries 1.5 and 2 ms apart | 1.25 / 1.87 / 2.8 | 1.47 / 3.9 / 7.3 | No: cancels and refills wait longer |
| Speculation and polling | 1.07 / 1.72 / 3.3 | 1.24 / 3.9 / 6.9 | As `busy_wait`, off |
| Polling, and standby batches of 512 KiB | 1.03 / 1.60 / 2.7 | 1.18 / 3.2 / 6.4 | No; see below |
| Polling, and standby batches of 48 KiB | 1.11 / 1.88 / 3.6 | 1.26 / 3.5 / 6.6 | No |
| Polling, and the longer intervals | 0.98 / 1.49 / 2.6 | 1.14 / 3.2 / 5.7 | No |

In other runs each of these lowered the median by 2 to 5%, and none was kept: a client that writes every 40 µs, 3 ms before the
standby is used, and writing only 40% of the bytes, which stood in for compression. Compiler threads at nice 19 did not shorten
the first 70 ms of trading, which still take 5 to 25 ms an order.

## Result

Alternately on the first machine, over 30 s with two gateways. The later version also allocates less, and its load generator
keeps its compiled code, also for the peer. The ranges of p99 overlap.

| Version | p50, ms | p99 | p99.9 |
|---|---|---|---|
| Before (9dca31f, unaudited) | 1.75, 1.69, 1.60 | 3.90, 3.78, 3.15 | 7.1, 6.9, 5.8 |
| After (8539acc) | 1.45, 1.43, 1.56 | 2.89, 2.79, 3.55 | 4.7, 4.6, 5.8 |

## Wrong guesses

- *Polling removes the wake-ups, so it must shorten the tail.* With all nine gateway replicas polling on both threads, the p99
  rose from 3.9 to 10 ms. Yielding, and polling only after short waits, repaired that on a quiet host. On a disturbed one,
  three runs with polling and the longer intervals built a backlog at the open: p99 864, 118 and 801 ms, against 116, 3.8 and 15
  with the defaults. Commit de54f5e turned it on wherever the cores sufficed, and 8539acc turned it off.
- *Larger standby batches are free.* They won above, and were committed (e99fa0b). On a quiet second machine, with Linux 6.18,
  that version had a p99 of 5.9, 5.6 and 5.2 ms against 5.1, 3.9 and 3.7 before any of this work, although its median was a third
  lower. Without polling its p99 was still about four times its median. The likely cause, a slow sync of the large batch, was not
  traced. Commit 985517a returns to 128 KiB.
- *The peer's p99 is 3.9 ms.* That was over 15 s, where a few stalls of 10 to 20 ms can reach 1% of the orders. Over 30 s on that
  quiet machine it was 2.10, 2.14 and 2.09 ms, and the floor's 1.33, 1.18 and 1.26. **Half of the peer is then below the floor.**
  Pre-touched memory and 1 GB archive segments made the peer slightly slower (2.2 to 2.4 ms).

## How output is withheld

| Option | Verdict |
|---|---|
| An undo log in the gateway | Every mutation would pay for a rare event |
| Serve no socket until the commit | Reading the next requests would move onto the path, and a stalled commit would silence the heartbeats |
| Withhold each kind of output, and rebuild the state after a lost entry | Chosen. Only a deposed leader pays, as for a restart |

At most one entry is speculative, and only once the event loop has nothing else to do. So every commit is followed by an
iteration on a committed state, in which channels, queries and FIX sessions run unchanged.

An independent review found two defects that 600 simulated seeds had not. A deposed leader could save a snapshot that included
the uncommitted entry (6b4784d). A session that was reopened during a speculation could miss its cancel on disconnect (ba280d7).
10,000 seeds discard 431 speculations, and two planted bugs show that the simulator notices a leak or a missing rebuild.

## At full size

The disk is saturated at about 40,000 write requests/s, and speculation made no visible difference. Engine entries every 10 ms
instead of 13.4, meant to shorten cancels, gave an accept p99 of 41, 41 and 19 ms against 23 to 30, and were not kept.
