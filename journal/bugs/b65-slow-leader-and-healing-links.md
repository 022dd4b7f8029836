# B65: a slow leader stayed for minutes, and healing links postponed a gateway's loss

**Found by** the developers, models, who recorded both as limits in [leader-order.md](../leader-order.md) and [fault-tests.md](../fault-tests.md).

## The slow leader

**Cause.** A follower that has given up the leadership declines it for up to 5 minutes, and a slow leader respected that from both.

**Fix.** If no other follower can lead, a slow leader hands over to one that declines and is not slow. It does so at once, unless it has itself handed over for slowness within 5 minutes. Then the load
may slow every leader, so it waits 60 s. A first version counted only a handover within the backoff as recent, and rotated the leadership 29 times in 5 minutes, against the test's limit of 20.

**Tests.** `LeaderPlacementTest.slowLeaderHandsOverAlthoughBothFollowersDecline` and `noSlowLeaderStaysLongAfterRepeatedHandovers` fail without the fix.

**Cost.** Under a load that slows every leader, up to one more handover a minute. A replica that an operator has relieved can get the leadership back early.

## The healing links

**Cause.** Every late packet postponed the loss of a silent gateway by one survey, so each link that healed and delivered old packets added 0.1 s.

**Fix.** A late packet postpones the loss again only if it was sent at least 25 ms after the one that last did. A stopped gateway's packets end at its stop on every link, and those of a slow one keep advancing.

**Test.** `SilenceMonitorTest.linksThatHealInTurnPostponeTheLossOnce` fails without the fix.

**Cost and limit.** A gateway whose packets are over 0.8 s late, and fall behind by a further 75 ms in each 100 ms, now counts as lost. Links whose last packets are 25 ms apart or more, and
that heal in that order, still add 0.1 s each: no receiver can tell them from a slow gateway.

**Why that follows from the fault model.** Take two runs. In one, the gateway stops, and its links were cut at different times before and heal in that order. In the other, the gateway runs,
and its packets take 0.8 s or more. An engine receives the same packets at the same times in both, until the last link has healed. It must cancel within 1 s in the first run, and must not cancel in the second
(`SilenceMonitorTest.peerWhosePacketsAreAllLateIsNotLost`). Only a bound on a packet's delay would separate them, and the fault model has none. Each link can add its 0.1 s once. Meanwhile the orders stay funded.
