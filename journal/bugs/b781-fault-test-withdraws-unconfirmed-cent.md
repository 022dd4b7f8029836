# B781: the fault tests withdrew before the marks were confirmed

`RandomFaultTest` failed once at a load average of 260: one of seven members could not withdraw its `available`. The test marks every contract with `SetMark`, and took that for a confirmation.
A `SetMark` of a contract that is not the lead confirms no move that the lead made in the last two polls, because it may precede that move. The history has fills of the lead five ticks from its previous mark just before,
so the range probably kept them. That cause is inferred from the history and the code, and was not reproduced.

The test now sends `confirm-marks` first, and still requires the exact cent: `available` plus 0.01 fails, and `available` succeeds.
