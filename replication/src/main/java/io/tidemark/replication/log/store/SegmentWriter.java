package io.tidemark.replication.log.store;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of the most recent records, and the group commit that moves them to disk. One task at a time writes and
 * syncs all buffered records of one segment, so a segment is durable before its successor is written. The event loop never
 * modifies the bytes between the synced position and the end, which are the only ones that the task reads.
 */
final class SegmentWriter implements Disk.Task {
    private final Disk disk;
    private final byte[] ring;
    private final ByteBuffer taskView;
    private final long initialPosition;
    private final ArrayDeque<Segment> unsyncedSegments = new ArrayDeque<>();
    private long endPosition;
    private long syncedPosition;
    private @Nullable Segment taskSegment;
    private long taskEndPosition;

    SegmentWriter(Disk disk, int capacity, long initialPosition) {
        this.disk = disk;
        this.initialPosition = initialPosition;
        ring = new byte[capacity];
        taskView = ByteBuffer.wrap(ring);
        endPosition = initialPosition;
        syncedPosition = initialPosition;
    }

    boolean hasCapacity(int length) {
        return endPosition - syncedPosition + length <= ring.length;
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
        if (prepareTask()) {
            disk.submitTask(Disk.Queue.COMMIT, this);
        }
    }

    boolean runSync() throws IOException {
        if (!prepareTask()) {
            return false;
        }
        run();
        onComplete();
        return true;
    }

    @Override
    public void run() throws IOException {
        Segment segment = Objects.requireNonNull(taskSegment);
        DiskFile file = segment.getFile();
        long position = syncedPosition;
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
        syncedPosition = taskEndPosition;
        taskSegment = null;
        if (unsyncedSegments.element().getEndPosition() == syncedPosition) {
            unsyncedSegments.remove();
        }
    }

    boolean isSyncing() {
        return taskSegment != null;
    }

    int getUnsyncedSegmentCount() {
        return unsyncedSegments.size();
    }

    long getEndPosition() {
        return endPosition;
    }

    long getSyncedPosition() {
        return syncedPosition;
    }

    private boolean prepareTask() {
        Segment segment = unsyncedSegments.peek();
        if (taskSegment != null || segment == null || !segment.isWritable()) {
            return false;
        }
        taskSegment = segment;
        taskEndPosition = segment.getEndPosition();
        return true;
    }

    private int toRingOffset(long position) {
        return (int) position & (ring.length - 1);
    }

    private int computeContiguousLength(long position, int length) {
        return Math.min(length, ring.length - toRingOffset(position));
    }
}
