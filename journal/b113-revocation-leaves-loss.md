# B113: a revocation leaves the loss of an exempt close unfunded

**Found by** a tester, a model, without a fault. **Open; no fix was tried, for lack of time.**

**Symptom.** A close at a far price, entered during an exemption, stays after the revocation and can fill: an equity of -8,000.

**Cause.** An exempt close secures no loss, and `ReserveReviews` resizes only the reserve.

**A fix to try.** Mark such orders at their entry, cancel them in steps at the revocation, and complete it only after their ends.

**Test.** `CloseFundingTest.revocationEndsACloseWhoseLossIsNotFunded`, which is expected to fail.
