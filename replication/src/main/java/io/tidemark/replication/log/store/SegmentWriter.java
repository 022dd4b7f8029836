package io.tidemark.replication.log.store;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Segment;
import io.tidemark.replication.log.wal.WalWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of the most recent records, and the group commit that moves them to disk. One task at a time writes and
 * syncs all buffered records of one segment, so a segment is durable before its successor is written. The event loop never
 * modifies the bytes between the file position and the end, which are the only ones that the task reads.
 *
 * <p>Records are durable as soon as the write-ahead log has synced them. The task is thus a <em>checkpoint</em>,
 * which runs rarely, or when the shared log refuses a record.
 */
final class SegmentWriter implements Disk.Task {
    /** A sync costs as much as 250 KiB more in one write, and delays the shared log meanwhile (journal/shared-nodes.md). */
    private static final int CHECKPOINT_BYTES = 1 << 20;

    private static final int MAX_FRAME_BYTES = 64 << 10;

    private final Disk disk;
    private final WalWriter walWriter;
    private final byte[] ring;
    private final ByteBuffer taskView;
    private final long initialPosition;
    private final ArrayDeque<Segment> unsyncedSegments = new ArrayDeque<>();
    private long endPosition;

    /** Up to here the records are synced in their segments. */
    private long filePosition;

    private long sharedSyncedPosition;
    private long requestedPosition;
    private boolean isCheckpointComplete;
    private @Nullable Segment taskSegment;
    private long taskEndPosition;

    SegmentWriter(Disk disk, int capacity, long initialPosition, WalWriter walWriter) {
        this.walWriter = walWriter;
        this.disk = disk;
        this.initialPosition = initialPosition;
        ring = new byte[capacity];
        taskView = ByteBuffer.wrap(ring);
        endPosition = initialPosition;
        filePosition = initialPosition;
    }

    boolean hasCapacity(int length) {
        return endPosition - filePosition + length <= ring.length;
    }

    void appendRecord(Segment segment, RecordBatch record) {
        int length = record.getRecordLength();
        Invariant.check(hasCapacity(length), "the record fits in the log buffer", length);
        int firstLength = computeContiguousLength(endPosition, length);
        record.getBuffer().getBytes(record.getRecordOffset(), ring, toRingOffset(endPosition), firstLength);
        record.getBuffer().getBytes(record.getRecordOffset() + firstLength, ring, 0, length - firstLength);
        endPosition += length;
        segment.addRecord(length);
        if (unsyncedSegments.peekLast() != segment) {
            unsyncedSegments.add(segment);
        }
    }

    boolean isBuffered(long position) {
        return position >= Math.max(initialPosition, endPosition - ring.length);
    }

    void readRecords(long position, int length, RecordBatch target) {
        byte[] bytes = target.resetContent(length);
        int firstLength = computeContiguousLength(position, length);
        System.arraycopy(ring, toRingOffset(position), bytes, 0, firstLength);
        System.arraycopy(ring, 0, bytes, firstLength, length - firstLength);
    }

    void startSync() {
        boolean isTaskDue = !appendToSharedLog() || isCheckpointDue();
        if (isTaskDue && prepareTask()) {
            disk.submitTask(Disk.Queue.COMMIT, this);
        }
    }

    void pollSharedSyncs() {
        sharedSyncedPosition = walWriter.readSyncedLogPosition();
    }

    void requestCheckpoint() {
        requestedPosition = endPosition;
    }

    @Override
    public void run() throws IOException {
        Segment segment = Objects.requireNonNull(taskSegment);
        DiskFile file = segment.getFile();
        long position = filePosition;
        while (position < taskEndPosition) {
            int offset = toRingOffset(position);
            int length = computeContiguousLength(position, (int) (taskEndPosition - position));
            file.write(
                    segment.toFileOffset(position),
                    taskView.limit(offset + length).position(offset));
            position += length;
        }
        file.sync();
    }

    @Override
    public void onComplete() {
        filePosition = taskEndPosition;
        taskSegment = null;
        if (filePosition >= walWriter.getAppendedLogPosition()) {
            // Includes frames that were appended during the task for bytes that it wrote.
            walWriter.releaseFrames();
        } else if (isCheckpointComplete) {
            walWriter.endCheckpoint();
        }
        if (unsyncedSegments.element().getEndPosition() == filePosition) {
            unsyncedSegments.remove();
        }
    }

    int getUnsyncedSegmentCount() {
        return unsyncedSegments.size();
    }

    long getEndPosition() {
        return endPosition;
    }

    long getFilePosition() {
        return filePosition;
    }

    long getSyncedPosition() {
        return Math.max(filePosition, sharedSyncedPosition);
    }

    private boolean prepareTask() {
        Segment segment = unsyncedSegments.peek();
        if (taskSegment != null || segment == null || !segment.isWritable()) {
            return false;
        }
        taskSegment = segment;
        taskEndPosition = segment.getEndPosition();
        isCheckpointComplete = taskEndPosition >= walWriter.getAppendedLogPosition();
        if (isCheckpointComplete) {
            walWriter.beginCheckpoint();
        }
        return true;
    }

    private boolean isCheckpointDue() {
        return filePosition < requestedPosition
                || endPosition - filePosition >= Math.min(CHECKPOINT_BYTES, ring.length / 4)
                || unsyncedSegments.size() > 1
                || walWriter.isCheckpointDue();
    }

    /** Returns whether the shared log has all records that the segments lack. */
    private boolean appendToSharedLog() {
        long position = Math.max(filePosition, walWriter.getAppendedLogPosition());
        while (position < endPosition) {
            Segment segment = findUnsyncedSegment(position);
            int length = computeContiguousLength(
                    position, (int) Math.min(MAX_FRAME_BYTES, segment.getEndPosition() - position));
            if (!segment.isWritable()
                    || !walWriter.tryAppend(
                            segment.getSequence(),
                            segment.toFileOffset(position),
                            ring,
                            toRingOffset(position),
                            length,
                            position + length)) {
                return false;
            }
            position += length;
        }
        return true;
    }

    private Segment findUnsyncedSegment(long position) {
        if (unsyncedSegments.size() > 1) {
            for (Segment segment : unsyncedSegments) {
                if (position < segment.getEndPosition()) {
                    return segment;
                }
            }
        }
        return unsyncedSegments.element();
    }

    private int toRingOffset(long position) {
        return (int) position & (ring.length - 1);
    }

    private int computeContiguousLength(long position, int length) {
        return Math.min(length, ring.length - toRingOffset(position));
    }
}
