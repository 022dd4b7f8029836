# B133: the input budget disconnects idle members

Found by a tester, a model. With B7's fix, TLS and 1 GiB of heap, each logon beyond 467 connections closed another member's.

**Fix.** A member's logon is refused unless some user holds over 1/32 of the pool. The budget is a quarter of the spare heap, and users get 75% of it instead of 64%.
`InputBudgetTest.logonOfAMemberDisplacesNoOrdinaryConnection` shows it.

**What remains.** A TLS connection really holds 85 KiB of buffers, so a small heap admits fewer than `max_connections` for each replica. The manual gives the figure.
