# B83: the desk's marks evicted the keys of all other commands

**Found by** a tester, a model, with the script `desk_marks_evict_command_keys`.

**How it showed.** After 20,000 marks through the API, a repeated release of a kill switch was applied again, and the record of who had engaged it was gone.

**Cause.** Only the marks that were sent straight to an engine had a bound of their own.

**Fix.** Commands that set marks are bounded separately too. Those in a snapshot of 0.3.0 count as other commands.

**Test.** `CommandCapacityTest.marksEvictNoOtherCommand`. The script passes.
