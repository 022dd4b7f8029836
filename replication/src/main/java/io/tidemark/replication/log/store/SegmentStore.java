package io.tidemark.replication.log.store;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Segment;
import io.tidemark.replication.log.file.SegmentScanner;
import io.tidemark.replication.log.file.Snapshot;
import io.tidemark.replication.log.wal.WalWriter;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's copy of the log entries, numbered from 1. An append only copies to memory; {@link #startSync} makes it
 * durable in the background. Entries up to the latest snapshot become unreadable here when they leave the {@linkplain LogConfig#getActiveBytes active log}, and their files are
 * trimmed when the retention budget is used up. Only the
 * event-loop thread may call, and any method may throw {@link StorageException}.
 */
public final class SegmentStore {
    private final Disk disk;
    private final RecoveredLog recoveredLog;
    private final SegmentFiles files;
    private final SegmentWriter writer;
    private final RecordBatch scratchRecord = new RecordBatch();
    private @Nullable Segment activeSegment;
    private @Nullable Segment readSegment;
    private @Nullable DiskFile readSegmentFile;
    private long firstIndex;
    private long lastIndex;
    private long lastTerm;
    private long syncedIndex;
    private boolean endsWithEmptyEntry;

    /** Recovers the longest valid log that continues the latest snapshot. Blocks. */
    public SegmentStore(Disk disk, SnapshotStore snapshots, LogConfig config, WalWriter walWriter) {
        this.disk = disk;
        try {
            SegmentScanner scanner = new SegmentScanner(disk);
            recoveredLog = RecoveredLog.recover(disk, scanner, snapshots.getLatest());
            files = new SegmentFiles(disk, snapshots, config, scanner.getSegments());
        } catch (IOException e) {
            throw new StorageException(disk, e);
        }
        writer = new SegmentWriter(disk, config.bufferBytes(), recoveredLog.endPosition(), walWriter);
        firstIndex = recoveredLog.firstIndex();
        lastIndex = recoveredLog.lastIndex();
        lastTerm = recoveredLog.lastTerm();
        syncedIndex = lastIndex;
    }

    public static String formatSegmentName(long sequence) {
        return Segment.formatName(sequence);
    }

    /** Returns whether {@code disk} has a segment file from {@code sequence} on, so that all new segments get later names. */
    public static boolean hasSegmentFrom(Disk disk, long sequence) throws IOException {
        for (long existingSequence : Segment.listSequences(disk)) {
            if (existingSequence >= sequence) {
                return true;
            }
        }
        return false;
    }

    /** Returns the lowest readable index, which is {@code getLastIndex() + 1} if there is none. */
    public long getFirstIndex() {
        return firstIndex;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getLastTerm() {
        return lastTerm;
    }

    /** Returns the term of an entry from {@code getFirstIndex() - 1} to {@code getLastIndex()}. */
    public long getTerm(long index) {
        if (index == lastIndex) {
            return lastTerm;
        }
        readRecords(index + 1, index + 1, 0, scratchRecord);
        return scratchRecord.getPreviousTerm();
    }

    /** Returns the index up to which the log survives power loss. */
    public long getSyncedIndex() {
        while (syncedIndex < lastIndex && getEndPosition(syncedIndex + 1) <= writer.getSyncedPosition()) {
            syncedIndex++;
        }
        return syncedIndex;
    }

    /** Returns the index up to which the entries found at start-up were known to be committed. */
    public long getRecoveredCommitIndex() {
        return recoveredLog.commitIndex();
    }

    /** Returns the highest commit index in any record found at start-up, including those behind damaged records. */
    public long getObservedCommitIndex() {
        return recoveredLog.observedCommitIndex();
    }

    /** Returns the size of the readable entries after {@code index}. */
    public long countBytesAfter(long index) {
        long nextIndex = Math.max(index + 1, firstIndex);
        return nextIndex > lastIndex ? 0 : writer.getEndPosition() - getPosition(nextIndex);
    }

    /** Returns false while unsynced entries leave no memory for an entry of {@code payloadLength} bytes. */
    public boolean hasCapacity(int payloadLength) {
        return writer.hasCapacity(RecordBatch.computeRecordLength(payloadLength));
    }

    /**
     * Appends an entry at {@code getLastIndex() + 1}. Requires {@link #hasCapacity}.
     *
     * @param commitIndex stored with the entry, to tell a restart and {@link CommittedLogReader} what is committed
     */
    public void appendEntry(long term, long commitIndex, DirectBuffer payload, int offset, int length) {
        Invariant.check(commitIndex <= lastIndex, "only earlier entries are committed", commitIndex, lastIndex);
        scratchRecord.encodeRecord(lastIndex + 1, term, lastTerm, commitIndex, payload, offset, length);
        appendRecord(scratchRecord);
    }

    /** Appends the current record of a batch, which must continue the log. Requires {@link #hasCapacity}. */
    public void appendRecord(RecordBatch record) {
        Invariant.check(record.getIndex() == lastIndex + 1, "indexes are consecutive", record.getIndex(), lastIndex);
        Invariant.check(record.getPreviousTerm() == lastTerm, "terms are linked", record.getPreviousTerm(), lastTerm);
        Segment segment = activeSegment;
        // A full segment grows until the spare is prepared: slower syncs are better than none.
        if (segment == null || (!segment.hasSpace(record.getRecordLength()) && files.isSparePrepared())) {
            segment = files.startSegment(record, writer.getUnsyncedSegmentCount());
            segment.setStartPosition(writer.getEndPosition());
            activeSegment = segment;
            firstIndex = Math.max(firstIndex, files.releaseInactiveSegments(writer.getUnsyncedSegmentCount() + 1));
            syncedIndex = Math.max(syncedIndex, firstIndex - 1);
        }
        writer.appendRecord(segment, record);
        lastIndex++;
        endsWithEmptyEntry = record.getPayloadLength() == 0;
        lastTerm = record.getTerm();
    }

    /** Removes the entries from {@code index} on. The removal becomes durable with the next appended entry. */
    public void truncateFrom(long index) {
        lastTerm = getTerm(index - 1);
        lastIndex = index - 1;
        syncedIndex = Math.min(syncedIndex, lastIndex);
        activeSegment = null;
    }

    /** Removes all entries, and continues the log behind a snapshot that is already durable. */
    public void resetTo(Snapshot snapshot) {
        firstIndex = snapshot.index() + 1;
        lastIndex = snapshot.index();
        lastTerm = snapshot.term();
        syncedIndex = lastIndex;
        activeSegment = null;
    }

    /**
     * Starts to write and sync appended entries, unless a sync is in progress. To reach a given index, call again after each
     * {@link Disk#pollCompletions} until {@link #getSyncedIndex} has reached it.
     */
    public void startSync() {
        writer.startSync();
    }

    /** Notes what the shared log, if there is one, has synced. */
    public void pollSharedSyncs() {
        writer.pollSharedSyncs();
    }

    /** Makes {@link #startSync} bring the segments up to the current end of the log, even if the shared log has it. */
    public void requestCheckpoint() {
        writer.requestCheckpoint();
    }

    /** Returns whether the entry that this process appended last has no payload. */
    public boolean endsWithEmptyEntry() {
        return endsWithEmptyEntry;
    }

    /**
     * Reads the entry {@code fromIndex}, and as many of the entries up to {@code maxIndex} as lie in the same segment and fit
     * in {@code maxLength} bytes. Entries that have left the memory buffer are read from their file; see {@link ReadAhead}.
     *
     * @return the index of the last entry read
     */
    public long readRecords(long fromIndex, long maxIndex, int maxLength, RecordBatch target) {
        Invariant.check(
                firstIndex <= fromIndex && fromIndex <= maxIndex && maxIndex <= lastIndex,
                "the entries are in the log",
                fromIndex,
                maxIndex);
        Segment segment = files.findSegment(fromIndex);
        long position = segment.getPosition(fromIndex);
        long maxEndIndex = Math.min(maxIndex + 1, files.findSegmentEnd(fromIndex));
        long endIndex = fromIndex + 1;
        // The file lacks the latest entries of a full buffer.
        long maxEndPosition =
                Math.min(position + maxLength, writer.isBuffered(position) ? Long.MAX_VALUE : writer.getFilePosition());
        while (endIndex < maxEndIndex && segment.getPosition(endIndex + 1) <= maxEndPosition) {
            endIndex++;
        }
        int length = (int) (segment.getPosition(endIndex) - position);
        if (writer.isBuffered(position)) {
            writer.readRecords(position, length, target);
        } else {
            readFile(segment, fromIndex, endIndex, target);
        }
        return endIndex - 1;
    }

    /** Returns whether the entry {@code index}, unless it has been trimmed, is in its segment and not only in the shared log. */
    public boolean isCheckpointed(long index) {
        return index < firstIndex || (index <= lastIndex && getEndPosition(index) <= writer.getFilePosition());
    }

    public ReadAhead createReadAhead() {
        return new ReadAhead(disk, this);
    }

    SegmentFiles getFiles() {
        return files;
    }

    /**
     * Deletes {@code segment} and all earlier ones, and raises the first index to at least {@code newFirstIndex}. Returns false, with nothing
     * changed, while one of them is being written.
     */
    boolean tryDiscardSegments(Segment segment, long newFirstIndex) {
        if (!files.tryDiscardSegments(segment, writer.getUnsyncedSegmentCount())) {
            return false;
        }
        activeSegment = activeSegment == segment ? null : activeSegment;
        firstIndex = Math.max(firstIndex, newFirstIndex);
        syncedIndex = Math.max(syncedIndex, firstIndex - 1);
        return true;
    }

    boolean isBuffered(long index) {
        return writer.isBuffered(getPosition(index));
    }

    Segment findSegment(long index) {
        return files.findSegment(index);
    }

    private void readFile(Segment segment, long fromIndex, long endIndex, RecordBatch target) {
        long position = segment.getPosition(fromIndex);
        try {
            target.readFrom(getOrOpenReadFile(segment), segment.toFileOffset(position), (int)
                    (segment.getPosition(endIndex) - position));
            for (long index = fromIndex; index < endIndex; index++) {
                if (!target.nextRecord() || target.getIndex() != index) {
                    throw new IOException("entry " + index + " in " + segment.getName() + " is damaged");
                }
            }
            target.rewind();
        } catch (IOException e) {
            throw new StorageException(disk, e);
        }
    }

    /** Keeps one file open, because reads are sequential. */
    private DiskFile getOrOpenReadFile(Segment segment) throws IOException {
        if (readSegmentFile == null || readSegment != segment) {
            if (readSegmentFile != null) {
                readSegmentFile.close();
            }
            readSegmentFile = disk.openReadOnlyFile(segment.getName());
            readSegment = segment;
        }
        return readSegmentFile;
    }

    private long getEndPosition(long index) {
        return files.findSegment(index).getPosition(index + 1);
    }

    private long getPosition(long index) {
        return files.findSegment(index).getPosition(index);
    }
}
