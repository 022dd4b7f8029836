# The clients' record under faults, at fbf9f770

A tester, a model that wrote none of the product, checked records of clients' requests with its own checkers, and ignored no rule. All 15 checks passed, on 3 nodes and with one process a replica (21 and 24 nodes).
The faults were kills, pauses, partitions, lost disks, failing writes, power loss and skewed clocks. The nine runs of the general checker hold about 257,000 events. Two checks ran into the suite's time limit on a busy machine, and passed when run separately.
The rules about time fail no run. They noted 6 of 153 deposits as late, without a control run.

## Promises that were not exercised

The numbers are those of the customer's list of promises.

No rule that can fail a run names these with at least one check: P1, P5 to P6, P12, P16, P22 to P27, P34, P47, P63, P69, P71, P78 to P85, P89 to P92, P94 to P98, P100 to P103, P105, P107, P109 to P110, P114 to P117, P121 to P122, P124 to P130, P133, P140 to P151, P153 to P155, P157 to P162, P165, P167 to P178.
Some of them occur in the runs without a rule of their own: P22 (failed writes and directories, but no failed sync or real ENOSPC), P26, P154 and P167.
Only in part: no deadline was judged (P12, P27, P42, P45, P46, P48, P71, P76 to P78); P40 and P41 without faults or unequal settlement prices; P51 without its timeout and queue limit; P93 without bad frames; P138 without its repair; P163, P164 and P166 in their normal cases.
