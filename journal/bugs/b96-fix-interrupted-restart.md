# B96: an interrupted daily restart repeated yesterday's FIX fills

Found by a tester, a model, with the script `sessions/interrupted_restart_repeats_confirmed_fills`. My fix of [B33](b33-fix-one-true-response.md) caused it.

That fix rewinds the expected number to 1. The next Logon took this for a new session and recorded a new day, so the repeated resend request got the confirmed reports.

A Logon now records the start of a sequence only if nothing is confirmed. The skipping also lasts for all chunks of a resend.
`FixResentRequestTest.confirmedReportsOfAnEarlierDayAreSkippedUntilTheClientHasCaughtUp` failed before. The script passes. The cost is one TestRequest behind such a resend.
