# B67: a corrected clock in the desk's history, and a console that blamed its own node

Testers, who were models, found both.

## The history stayed in the future

- **Symptom.** After the clock was 30 days ahead for one change and was corrected, later changes were dated 30 days ahead (script `design/clock_step_sticks_in_history`).
- **Cause.** A record's time is also its paging cursor, and `ChangeLog` made it unique by never letting it fall.
- **Fix.** If the clock is over 10 s behind the latest record, times restart from the clock, and skip those in use. Marks are evicted in the order of their arrival.
  The snapshot's format is unchanged.
- **Tests.** `OperatorCommandTest.changeAfterACorrectionOfTheClockHasTheCorrectedTime` and `clockThatRepeatsATimeOverwritesNoChange`. The script passes.
- **Cost.** The history is ordered by time, so the changes that the wrong clock dated stay at its top.
- **Dropped.** A cursor beside the time, because released clients page by time. Redating the future records, because the clock that is behind may be the wrong one.

## The console blamed its own node

- **Symptom.** With the ledger down, the header read "This node does not respond".
- **Cause.** A browser opens six connections to one origin. Six sources query the ledger, and held them all, so the poll for the list of nodes waited in the browser.
- **Fix.** At most four other queries run at once. That leaves a connection for the list of nodes and one for a change, which no longer aborts queries.
- **Test.** `ConsoleOutageTest`, in a browser.
