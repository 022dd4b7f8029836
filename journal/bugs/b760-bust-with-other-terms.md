# B760, B904: a bust with other terms than its trade

`Command.BustTrade` carries the accounts, lots and price, because neither shard 0 nor the engine keeps every trade. The desk command and the HTTP API read them from
the archive, but a Java program could construct the command itself. The engine then reversed any terms, without a check of funds or limits, and the audit did not compare them with the trade.

`RiskDesk` now compares every bust with the archived trade before it submits it. The audit keeps a checksum of each trade's fills, which the reversal must cancel.
`CorrectionsTest` busts 3 of a trade's 4 lots. Without the comparison, that command completed, and the new audit failed.

A check in shard 0 would need a query of the other shards' archives, whose reads are not part of the state machine. So a program could still bypass `RiskDesk` with `OperatorClient.call` (B904).
The node that finds a fill now adds an HMAC of its terms, and shard 0's node logs a bust only with the receipts of both sides. A checksum of each trade at the engine would take gigabytes a day.
