# B1080: the log of a replaced history emptied the loss report

`cluster recover` replays every source's log beyond the checkpoint. If one source held entries that a later term had replaced, `LogTail`
applied them until an invariant failed. By then the log time and the packing context had changed, so the valid log failed too: the report
had 0 of 40 fills (`CheckpointTest.logOfAReplacedHistoryHidesNoFillOfTheLaterTerm`). The recovered state was not affected.

`LogTail` now compares the term before the next entry with that of the last applied one, as Raft does, and omits a conflicting log before
it changes anything. The channels' positions are no longer enough for that, because the packing context predicts them.

The first guess was that the wrong context would invent fills. No run showed one. If the replaced history is replayed first, the report
has its fills, and a warning names the omitted log of the later term.
