# B572: a mild overload counted as a catch-up

**Found by** `OverloadTest`, with a disk at 1.5 times its capacity. Without `FillAck` an order logs 8% fewer bytes, which made that overload milder, and a cancel took 1,025 ms.
The code before had the same bug at 1.2 (759 to 1,040 ms in 5 seeds) and at 1.38 (665 to 1,167 ms).

**Cause.** An overload that takes 0.7 s to fill a queue was the median of `LoadBaseline`'s samples. It then counted as a catch-up until it was 600 ms behind.

**Fix, in part.** The samples of the last 600 ms do not count, so it now takes 1.3 s. The slowest responses of 5 seeds were 907 ms at 1.15, 1,114 at 1.25, 838 at 1.35 and 882 at 1.5.
The case of 1.25 stays open. A higher load takes 600 ms longer to become the baseline.

**Rejected.** A lag limit of 400 ms kept 1.3 and 1.5 under 1 s, but a stall followed by a failover then counted as an overload.

## Fixed by flow control

There is [no baseline any more](../flow-control.md). At 1.25 the longest cancel of two seeds took 671 ms, and `OverloadTest.requestsStayTimelyInAMildOverloadOfTheDisk` passes.
