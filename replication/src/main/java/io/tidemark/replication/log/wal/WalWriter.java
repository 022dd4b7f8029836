package io.tidemark.replication.log.wal;

/**
 * One replica's use of the {@link WriteAheadLog}. Only its event loop may call. A <em>log position</em> counts the bytes
 * of the replica's records, which it appends without a gap.
 */
public final class WalWriter {
    private static final long NOTHING_RETAINED = Long.MAX_VALUE;

    private final WriteAheadLog log;
    private final int replicaId;
    private final Runnable onSynced;

    // Only two batches are ever unsynced: the one that is being written, and the pending one.
    private long previousBatchNumber;
    private long previousLogPosition;
    private long lastBatchNumber;
    private long lastLogPosition;
    private long syncedLogPosition;
    private long reportedLogPosition;

    /** Where the oldest batch starts that has bytes which the replica's segments lack. */
    private volatile long retainedPosition = NOTHING_RETAINED;

    private long retainedAfterCheckpoint = NOTHING_RETAINED;
    private long lastSegmentSequence = -1;

    WalWriter(WriteAheadLog log, int replicaId, Runnable onSynced) {
        this.log = log;
        this.replicaId = replicaId;
        this.onSynced = onSynced;
    }

    /**
     * Copies bytes for {@code fileOffset} of a segment file whose name is durable.
     *
     * @param endLogPosition the log position behind them
     * @return false, with nothing copied, if the log is full
     */
    public boolean tryAppend(
            long segmentSequence, long fileOffset, byte[] content, int offset, int length, long endLogPosition) {
        boolean isAppended = log.tryAppend(this, segmentSequence, fileOffset, content, offset, length);
        if (isAppended) {
            lastLogPosition = endLogPosition;
            lastSegmentSequence = segmentSequence;
        }
        return isAppended;
    }

    /** Returns the log position behind the last appended byte. */
    public long getAppendedLogPosition() {
        return lastLogPosition;
    }

    /** Returns the log position up to which the appended bytes are durable. */
    public long readSyncedLogPosition() {
        reportedLogPosition = updateSyncedLogPosition();
        return reportedLogPosition;
    }

    /** Returns whether {@link #readSyncedLogPosition} would return more than it did last. */
    public boolean hasUnreadSync() {
        return reportedLogPosition != updateSyncedLogPosition();
    }

    /** Returns whether the log needs the space of this replica's frames soon. */
    public boolean isCheckpointDue() {
        return log.isHalfFullFrom(retainedPosition);
    }

    /** Notes that everything appended so far is now being synced in the segments. */
    public void beginCheckpoint() {
        retainedAfterCheckpoint = NOTHING_RETAINED;
    }

    /** Lets the frames from before {@link #beginCheckpoint} be overwritten. */
    public void endCheckpoint() {
        retainedPosition = retainedAfterCheckpoint;
    }

    /** Lets all frames be overwritten, once the segments have them. Another thread may call for a stopped replica. */
    public void releaseFrames() {
        retainedPosition = NOTHING_RETAINED;
    }

    /** Returns the segment of the latest frame, or -1. Another thread may call for a stopped replica. */
    public long getLastSegmentSequence() {
        return lastSegmentSequence;
    }

    public int getReplicaId() {
        return replicaId;
    }

    long getRetainedPosition() {
        return retainedPosition;
    }

    /** Notes a frame in the pending batch, and returns whether it is this writer's first there. */
    boolean joinBatch(long batchNumber, long batchPosition) {
        retainedAfterCheckpoint = Math.min(retainedAfterCheckpoint, batchPosition);
        if (retainedPosition == NOTHING_RETAINED) {
            retainedPosition = batchPosition;
        }
        if (batchNumber == lastBatchNumber) {
            return false;
        }
        updateSyncedLogPosition();
        previousBatchNumber = lastBatchNumber;
        previousLogPosition = lastLogPosition;
        lastBatchNumber = batchNumber;
        return true;
    }

    Runnable getSyncListener() {
        return onSynced;
    }

    private long updateSyncedLogPosition() {
        long batchNumber = log.getSyncedBatchNumber();
        if (batchNumber >= previousBatchNumber) {
            syncedLogPosition = batchNumber >= lastBatchNumber ? lastLogPosition : previousLogPosition;
        }
        return syncedLogPosition;
    }
}
