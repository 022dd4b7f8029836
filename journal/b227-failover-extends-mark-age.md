# B227: a failover of a gateway that is cut off from an engine extends the age of its marks

**Found by** a tester, a model, with the script `failover_extends_mark_age`, after the fixes of B122 to B124 and B150 to B152.

**How it shows.** Orders passed at a mark of up to 2.8 s instead of 2 s.

**Cause.** The new leader restarts the channel's timeout, and `MarkProbes` does not track an unacknowledged periodic probe.

**Open.** No fix was tried, for lack of time. No test shows it yet.
