# B82: a Logout during a resend in chunks confirmed fills that were never sent

Found by a tester, a model, with the script `connectors/logout_during_chunked_resend_loses_fills`: QuickFIX/J with `ResendRequestChunkSize=10` got 10 of 5,000 fills, without a notice.

Any resend request ended the gateway's doubt about a gap, whatever its range, and the Logout then confirmed everything.

Since [B25](b25-fix-silent-loss-of-fills.md) a Logout confirms nothing, and a stock engine does not respond to a TestRequest behind a gap. A client that does respond still lost
the fills, so the doubt now ends only with a request that reaches the last report. `FixDeliveryTest.logoutDuringAResendInChunksConfirmsNothing` failed before that. The script passes. There is no cost.
