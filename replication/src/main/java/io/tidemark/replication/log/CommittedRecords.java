package io.tidemark.replication.log;

import io.tidemark.replication.log.file.RecordBatch;

/** One sequential reader's view of the committed part of a running replica's log. Only the event-loop thread may call. */
public interface CommittedRecords {
    long getFirstIndex();

    long getLastIndex();

    /**
     * Reads consecutive records from {@code index}, which lies between the first and the last index.
     *
     * @return the index of the last record read, or {@code index - 1} while the disk is loading them
     */
    long readRecords(long index, RecordBatch target);
}
