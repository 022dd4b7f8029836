# B52: a flood gets light members' orders rejected

Found by a tester, a model. Around each leader change during one member's flood, nine members with 13 orders/s got `overloaded`. This is the binary part of that bug.

**Cause.** A new leader continued its predecessor's overload for every member. And a member counted as heavy against the admitted requests alone, which are few while the flood is rejected.

**Fix.** The gateway remembers whose orders it has shed, and only those members' overloads continue. The even share also counts the excess, at the sixth of an order that a rejection costs.
Counting it in full would make every other member light, however much it sends.

**Test.** `AdmissionControlTest.nextLeaderContinuesTheOverloadOnlyForTheMemberThatCausedIt`. The tester's script `history/flood_rejects_light_members` passes.

**Cost.** One map update for each order that is shed.
