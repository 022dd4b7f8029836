# B95: after a restore, FIX orders still executed twice

Found by a tester, a model, in the first fix of [B5](b05-fix-orders-executed-again.md), with three scripts in `sessions/`: `restore_after_daily_restart_executes_orders_again`,
`busy_logon_after_restore_executes_orders_again` and `restore_repeats_previous_day_fills`. All pass now.

## Cause

That fix guessed a restore from the client's sequence numbers. An engine that has restarted at 1 since the backup can have any numbers, and one order before
its resend request disabled the test. My guess that an engine's first message behind its Logon is always that request was wrong. The same engine got yesterday's confirmed fills,
which were skipped only for a request from 1.

## Fix

Whatever the numbers, a restored log has no entries between the backup and the new start, and all lost requests were sent in that period. `Outages` notes each leader change
after more than 5 s without an entry. A session's next Logon then moves its cutoff for resent requests to the end of that period, on the client's clock. Two of the guesses are removed.

On a new day, every resend behind a Logon skips the confirmed reports, until the client responds to a TestRequest.

`FixResentRequestTest` shows both, and failed before.

## Cost and limits

After any outage of over 5 s, an upgrade included, the orders that were in flight or queued are refused instead of applied. Never wrongly accepting wins over P104 here. A restore that starts within 5 s of its backup, or with a clock that was set back as far, has only the signs of B5.
