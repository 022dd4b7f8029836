package io.tidemark.replication.log.raft.history;

import io.tidemark.replication.log.CommittedRecords;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.store.ReadAhead;

/** Reads a running replica's committed records, also those that only its write-ahead log holds. */
public final class LogExport implements CommittedRecords {
    private static final int MAX_READ_BYTES = 256 << 10;

    private final RaftContext context;
    private final ReadAhead readAhead;

    public LogExport(RaftContext context) {
        this.context = context;
        readAhead = context.log.createReadAhead();
    }

    @Override
    public long getFirstIndex() {
        return context.log.getFirstIndex();
    }

    @Override
    public long getLastIndex() {
        return Math.min(context.getCommitIndex(), context.log.getLastIndex());
    }

    @Override
    public long readRecords(long index, RecordBatch target) {
        return readAhead.prepareRead(index)
                ? context.log.readRecords(index, getLastIndex(), MAX_READ_BYTES, target)
                : index - 1;
    }
}
