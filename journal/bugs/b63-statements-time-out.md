# B63: `desk statements` timed out with 30,000 members

**Found by** a tester, a model, with the script `ledger/archived_statements_time_out`.

**How it showed.** The command failed after 121 s for a day in the archive, and took 57 s for one in memory.

**Cause.** Each of the reads for each member opened the file, decoded its whole index and scanned it. In memory, each page sorted all statements.

**Fix.** A query keeps its files open, and finds a stream by binary search in the undecoded index. A page in memory starts at its member's index ([B34](b34-statement-pages.md)).

**Test.** `ArchiveTest.pageOfArchivedStatementsReadsEachIndexOnce`: one open for a page, against 30. The script passes, in 52 s on a machine with three times more load than cores. Each page of ten members still reads and checks the index once.
