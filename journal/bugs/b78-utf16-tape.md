# B78: a UTF-16 tape beyond 4 MiB was refused

- **Found by** a tester, a model, with the script `utf16_tape_refused`.
- **Symptom.** `tape.csv:35733: time_us '?' is not a number`, for a valid tape of 40,000 rows. A history had the same limit.
- **Cause.** `ParallelCsvReader` cut its blocks at the byte of a line break, in the middle of a code unit, and only the first block had the byte order mark.
- **Fix.** A file that starts with the mark of UTF-16 or UTF-32 is one block.
- **Test.** `ParallelCsvReaderTest.readsAUtf16FileThatIsLargerThanABlock`, in both byte orders. The script passes.
- **Cost.** Such a file is parsed on one thread, and all rows of such a history are in memory at once. The tools write UTF-8.
