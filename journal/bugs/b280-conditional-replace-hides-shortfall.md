# B280: the margin of a conditional replace hid a shortfall

**Found by** a tester, a model, by reading. We reproduced it in the simulator, and ran no script on real processes.

**Symptom.** A replace followed a refused conversion, and so stayed a close. While its gateway lacked its fill, a real shortfall of up to those lots' margin cancelled no order.

**Cause.** The gateway released the margin that it had frozen in case the order opened, but the engine kept it as the order's freeze. It reported that as uncollected, and the shard subtracted it ([B114](b114-reserve-counted-twice.md)).

**Fix.** The gateway marks such a replace with the effect `AUTO`, and the engine drops its margin if the order is still a close.

**Test.** `ConversionTest.marginOfAReplaceThatHasBecomeACloseHidesNoShortfall`.

**Cost.** A gateway that also lacks the replace's confirmation still has that margin frozen, and a shortfall then counts it.
