# B301: `ACME,250,000` under the header `member,equity,notes` was read as 250

**Found by** a tester, a model, by reading.

**Cause.** Only a row with more fields than the header was refused. A spare column took the second part of the number, and nothing read it. The same held for
every file of the exchange, the desk's files, and a tape's `replace` row, whose price precedes the unused `time_in_force`.

**Fix.** All of them use `CsvReader`, which now records how each field of a row was read. `SplitNumberCheck` refuses an unquoted number of 1 to 3 digits before
an unquoted group of 3 digits that is ignored, or that is a number with a leading zero. The message names both columns.

**Rejected.** Refusing every such pair in a row that ends in an ignored number. The limits `90,110` before a column of volumes are such a pair, so ordinary settlement files
would fail. So `1,500` across two columns that are both read is still two numbers, as it must be in `positions.csv`.

**Tests.** `CsvReaderTest.refusesAnUnquotedGroupedNumber...` (two tests) failed without the fix.

**Cost.** A file with an integer below 1,000 directly before an ignored column of 3 digits now needs quotes around one of them, unless another row resolves it ([B262](b262-extra-column-refused.md)). Existing clusters read `exchange.bin`, and are not affected.
The verifier has its own reader, and gets only files that the cluster has accepted.
