# B92: `Limits.csv` was ignored silently

- **Found by** a tester, a model, as a lead. The test below reproduces it.
- **Symptom.** A directory with `Limits.csv`, `Positions.csv` or `Spreads.csv` loaded without that file, so a lower limit was not enforced.
- **Cause.** `ExchangeReader` took an optional file that it could not find for an absent one.
- **Fix.** It refuses a directory that has the name in another letter case.
- **Test.** `ExchangeReaderTest.optionalFileInAnotherLetterCaseIsRefusedInsteadOfIgnored`.
