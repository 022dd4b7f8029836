# B442: `FaultTest.backupRestoresEveryOrderAndBalance` failed now and then

**Found by** a model, in one of four runs of the system tests, two at a time on one machine. It is a fault of the test, not of the product.

**How it showed.** In 3 of 25 repetitions on a busy machine, the `frozen` of a member with hedges differed after the restore, and with it `available` and `withdrawable`. Once it had changed before any node stopped.

**Cause.** The test sets the marks, and read its reference figures as soon as all messages were delivered. A gateway resizes its close reserves 500 ms after a mark, within the documented 1 s.

**Fix.** The test reads the figures after that second. It still requires all of them to be equal.

**Test.** With the fix, 40 of 40 repetitions passed.
