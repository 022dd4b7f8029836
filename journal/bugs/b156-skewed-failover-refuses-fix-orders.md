# B156: a failover between skewed clocks refused FIX orders in flight

Found by a tester, a model, with the script `history2/skewed_failover_refuses_fix_orders`: with host clocks 8 s apart, a failover of 0.15 s gave 6 of 300 orders a BusinessMessageReject.

**Cause.** The fix of [B95](b95-fix-restore-repeats-orders.md) measured an outage as the difference of two leaders' wall clocks.

**Fix.** A new leader that has heard its predecessor bounds the omitted time on its own clock. It has not restarted since, so nothing was restored. If that bound is at most 5 s, there was no outage.

**Test.** `FixResentRequestTest.newLeadersBoundOnTheOmittedTimeOverridesItsWallClock` failed before. The script passes. A leader that has just restarted still relies on the wall clocks, and the manual says so.
