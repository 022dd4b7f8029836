# B262: a valid `prices.csv` with a column of volumes was refused on some days

**Found by** a tester, a model, with the script `extra_column_blocks_settlement`, in the fix of [B301](b301-unquoted-thousands-separator.md).

**How it showed.** `upper_limit` 112 before an ignored `volume` of 350 counted as 112,350, although another row had a volume of 15200.

**Cause.** Each row was judged alone.

**Fix.** The error waits for the end of the file. Any row with a number in that column that cannot continue the one before it withdraws the error. A leading zero is still refused at once.

**Test.** `CsvReaderTest.anotherRowShowsThatAnIgnoredColumnHoldsNumbersOfItsOwn` failed without the fix.

**What is left.** A file in which every such row has both readings is still refused, since it equals `ACME,250,500` under `member,equity,notes`. The message says to delete the column.
A tape is judged block by block.
