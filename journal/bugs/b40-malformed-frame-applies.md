# B40: most of a malformed frame applies

Found by a tester, a model. Within 1 s of a failover, 817 of 1,000 orders before a truncated one were accepted, although the frame got its `ProtocolError`.

**Cause.** The slow start takes a frame in parts, and `BatchIntake` checked only the part that it submitted.

**Fix.** The first part waits for the check of the whole frame. That second pass happens only for a frame that is split.

**Test.** `AdmissionControlTest.nothingOfAMalformedFrameAppliesInTheSlowStart`. The tester's script `clients/bad_frame_applies_partly` passes.
