# B25: FIX lost fills without a notice

Found by a tester, a model, with five scripts in `fix/`. All five pass now.

| Script | Cause | Fix |
|---|---|---|
| `cpp_skips_fill_after_silence_logout` | QuickFIX C++ counts any Logout as the message that it expects. Only a refused Logon allowed for that | The gateway starts no Logout while the client may have a gap, and the leader writes none behind skipped messages |
| `low_logon_after_settlement_loses_fill` | A low Logon was taken for a restart, which moved the fill below the number that the engine expected | Until the client accepts a Logon, each one moves the unconfirmed reports behind itself. The engine's Logout gives its expected number, at which the gateway continues |
| `early_close_confirms_unread_fills` | The end of the stream after the Logout response counted as proof of reading | Only the response to a TestRequest confirms. One precedes the Logout response, and the Heartbeat is logged although the session has ended |
| `resend_loses_reports_without_notice` | The notice was computed at the request, and later evictions were skipped | The connection closes when its resend reaches an eviction that the notice did not cover. The next request gets the notice |
| `next_expected_seq_num_is_ignored` | Tag 789 was not read | It is a resend request. One that is too high is refused once |

The same mistake elsewhere:

- A response to a TestRequest confirmed reports that no connection had sent, if the client had those numbers from before a restore. The gateway now
  closes the connection, and moves them behind the next Logon.
- A TestRequest that a gap fill had replaced was not repeated.
- A replaced drop copy was not told of the reports that it missed.
- A report that waited for over 120 s kept its `SendingTime`, which an engine rejects and counts. The leader now gives it the current time after 10 s.

`FixDeliveryTest` and three tests in `FixConnectionTest` show these, and failed before. The Logout behind skipped messages has no test of its own.
The behaviour of both engines was read in their `Session` classes.

## Cost

A silent client that may have a gap sees its connection close without a Logout, against P105. A client that does not respond to the TestRequest before
the Logout response gets `PossResend` duplicates after a reset. Waiting for that response was dropped, because the session test cases expect the Logout at once.
