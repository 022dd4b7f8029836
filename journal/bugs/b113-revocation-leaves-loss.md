# B113: a revocation left the loss of an exempt close unfunded

**Found by** a tester, a model, without a fault.

**Symptom.** A close at a far price, entered during an exemption, stayed after the revocation and filled: an equity of -8,000.

**Cause.** An exempt close secures no loss, and `ReserveReviews` resized only the reserve.

**Fix.** `ExemptCloses` marks each close that is entered or replaced during an exemption. After a revocation, a scan in steps cancels those whose loss at the current mark needs funds. The command
completes when each marked close is cleared or has ended. After an upgrade, all closes of an exempt member count as marked.

Judging every close of the member would need no mark, but would also cancel earlier closes that only the market has moved away from. Freezing the loss instead of cancelling would change an order's freeze without an event.

**Tests.** In `CloseFundingTest`: `revocationEndsACloseWhoseLossIsNotFunded`, `revocationKeepsTheClosesThatNeededNoExemption` and `revocationAwaitsTheEndOfAnUnfundedCloseAcrossAFailover`.

**Script.** The tester's `revoked_exemption_keeps_unfunded_loss` passes.

**Cost.** Such a close is cancelled even if the member could fund it, and must be sent again. It can trade until the command completes.
