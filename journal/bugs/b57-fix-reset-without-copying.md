# B57: a FIX sequence reset deposed the leader

Found by a tester, a model, with the script `fix/reset_with_backlog_deposes_leader`: a drop copy that returned with `141=Y` after 300,000 fills
disconnected another member 5 to 10 times in 30 s.

## Cause

The reset copied up to 80 MiB of reports in one log entry, and the retention copied most of them again. The stall caused an election, which
closed the connection, and the engine reset again.

## Fix

The reports stay in their chunks. A chunk knows how many reports it has, so a reset gives each one a first number, and reads the records of at most
two. The reader skips administrative messages and adds `PossResend`. The numbers are as dense as before.

`MessageStoreTest` shows that a renumbering takes no new chunk, and compares 200 random ones with a list, across snapshots. It tests a new method, so the evidence against the old code
is the script: it now has 0 disconnects, and the other member's slowest order took 0.06 s.

Moving the reports in paced steps was dropped: new reports would need a second queue, and a second reset a third.

## The same mistake elsewhere

The message that closed an inbound gap applied all that waited behind it in one entry, up to 4 MiB of orders. An entry now applies 256, and two more for each
input. `FixSessionTest.manyMessagesBehindAGapAreAppliedInStepsAndInOrder` failed before.

## Cost

Each chunk has 9 more bytes in a snapshot. A reset still visits every chunk of its session, at most 20,480.
