# B980: an intact log was reported as damaged

A replica that caught up stopped with `entry 6257 in segment-3 is damaged`. Shorter entries changed the timing of `RaftExclusionTest`, which exposed it.

A read that starts before the buffer of recent records goes to the segment's file, for up to 128 KiB. If nearly the whole buffer awaits its checkpoint, as in a quick catch-up
on a slow disk, that range ends in records that the file lacks. The read now ends at the checkpoint (`SegmentStoreTest.readFromAFileEndsBeforeTheEntriesThatOnlyTheBufferHas`).

*Wrong guess:* the new packing of entries. The record's checksum had failed before anything was unpacked.
