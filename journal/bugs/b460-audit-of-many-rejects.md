# B460: the audit of an overloaded run with a chain of spreads took many minutes

- **Found by** the lead developer, a model. A full-size run of 60 s with one chain of spreads had no result after 600 s.
- **How it showed.** A repeat had 4.5 million rejects. The logs were replayed after 50 s. Then one thread ran, in `FalseRejectCounter`,
  with 14 of 19 stack samples in `computeAddedReserve`.
- **Cause.** The review of each reject computed what the order adds to its account's reserve. That takes up to three passes over a hedge,
  which with a chain is the whole portfolio. The rejects come from overload, so the funds nearly always exceed the need by far.
- **Fix.** The reserve cannot exceed the account's offset margin. If the funds cover that bound, the review watches the bound and copies the
  account and the marks. It computes the exact reserve from the copy only if the funds fall below the bound, or if a deposit is judged. No verdict changes.
- **Tests.** `DeferredReservesTest`: one test counts the computations and fails without the fix. The other compares the reports of 100 seeded histories with and without it.
- **Result.** On a recorded history of 4 gateways with 796,395 false rejects, the old and the new code gave the same report, in 142 s and 72 s on a busy machine.
  On 32 cores, a full-size run with 604,926 false rejects passed its audit in 95 s. One at 1.1 times the rate, with 4,448,303, passed in 274 s.
  Without the fix, 5 s of that history were unfinished after 70 s, and with it they took 30 s.
- **Cost.** The copies take up to about an eighth of the heap. Beyond that, reserves are computed at once.
- **What stays.** The count runs on one thread, at about 50 µs for each reject. A request without a freeze, such as most closes, still computes its reserve,
  because that decides when the funds are valued next. The rejects themselves are the cluster's: it is overloaded in bursts with this exchange.
