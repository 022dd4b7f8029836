# B34: statements repeated and omitted members across a settlement

**Found by** a tester, a model, with the script `ledger/statements_paged_across_settlement`.

**How it showed.** 220 members gave up to 332 rows, and a dozen had none, if the day left memory between two pages.

**Cause.** The cursor counted rows in the order of names in memory, and was a member's index in the archive.

**Fix.** Both page by index. The client sorts the rows by name, as before.

**Test.** `SettlementGuardTest.statementsArePagedByMemberIndexAsInTheArchive`. The script passes.
