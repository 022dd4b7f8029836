# B24: a mass cancel lost half of its FIX reports

Found by a tester, a model, with the script `fix/burst_evicts_unsent_reports`: after 200 sessions had traded, a client that read at
full speed got 498 of 1,000 cancel reports and was disconnected.

## Cause

The 16 MiB of recent messages were evicted from the largest session, whether or not anybody had read them. Confirmed messages were never
released, so each session had about 80 KB.

## Fix

Confirmed messages of all sessions go first, among the recent messages and among the older fills. That alone leaves the same loss with
live clients whose `HeartBtInt` is long, because they confirm late, and heartbeats were never confirmed at all. So once a gateway has over
4 MiB of unconfirmed messages, each connected session with over 8 KiB of them gets a TestRequest at once. An evicted heartbeat no longer causes a `resend_gap`.

Two tests in `FixRetentionTest` show both parts, and failed before. The script passes.

## Cost

Each entry that sends a FIX message makes up to four more passes over the sessions. Under that pressure, a busy client gets about one more
TestRequest for each 40 reports, or each round trip. Unconfirmed messages of absent clients still share the limit equally with a burst.
