# B32: `250.000` became 250.00 in a file that groups digits with a point

- **Found by** a tester, a model, with the script `operator/csv_thousands_point_misread`.
- **Symptom.** A tab-separated `members.csv` with 250.000, 1.500.000 and 2.000,50 gave the first member 250.00, without a warning.
- **Cause.** `NumberParser` took the point for the decimal separator unless semicolons separated the fields, and any later number changed the
  file's decimal separator silently.
- **Fix.** A file has one decimal separator, and a number that needs the other is refused. The blocks of `ParallelCsvReader` are compared too.
  That alone misses a file with only 250.000 and 500.000, so `1.234` is now ambiguous with tabs and vertical bars as well: spreadsheets of any locale write those.
  With commas it stays a decimal, since a locale with a decimal comma does not separate fields with one.
- **Tests.** `CsvReaderTest.refusesAFileWithBothDecimalSeparators`, `pointBeforeThreeDigitsIsAmbiguousUnlessCommasSeparateTheFields` and
  `ParallelCsvReaderTest.refusesLaterBlocksWithDifferentDecimalSeparators`. The script passes, with a refusal.
- **Cost.** Two kinds of file that were read correctly are refused now: one that mixes `0.5` and `0,5`, and a tab-separated one whose first fraction looks like `110.125`.
- **Dropped.** Refusing three decimals only in columns of money and lots. It leaves a multiplier of `1.000` misread.
