# B45: the console shows old limits as live

Found by a tester, a model. For up to 20 s after an outage, a settlement or a change of limits, the limits and the trading day were old but not dimmed.

**Cause.** Both are refreshed slowly, and only by their timers. Dimming ended with the outage, not with the next refresh. The trading day was never dimmed.

**Fix.** A new or newly completed change of a setting, and the end of an outage, dim both until a call that began afterwards has succeeded.

**Test.** `ConsoleSafetyTest.changeOfALimitRefreshesItsPanelWithoutItsTimer`. The end of an outage uses the same path, and has no test of its own.
