package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.LogConfig;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The list of segments within the retention budget. One spare segment is always prepared in the background, from the
 * oldest segment once the budget is used up. Segments start small and double, so that start-up and idle replicas write
 * little, unless the log is preallocated.
 */
final class SegmentFiles {
    private static final long INITIAL_SEGMENT_SIZE = 256 << 10;
    private static final long MIN_SEGMENT_SIZE = 2 << 10;
    private static final long MAX_SEGMENT_SIZE = 16 << 20;

    /** Syncs of appended files slow down as the files grow (journal/shared-disk.md). */
    private static final long MAX_APPENDED_SEGMENT_SIZE = 1 << 20;

    private static final int SEGMENTS_PER_BUDGET = 64;
    private static final double FILL_SPEED_RATIO = 1.1;

    private final Disk disk;
    private final SnapshotStore snapshots;
    private final long retentionBytes;
    private final long fullSegmentSize;
    private final List<Segment> segments;
    private long nextSequence;
    private long nextSegmentSize;
    private final Deque<Segment> spareSegments = new ArrayDeque<>();

    /** Adopts {@code existingSegments} and deletes the other segment files, which hold no records. */
    SegmentFiles(Disk disk, SnapshotStore snapshots, LogConfig config, List<Segment> existingSegments)
            throws IOException {
        this.disk = disk;
        this.snapshots = snapshots;
        retentionBytes = config.retentionBytes();
        long maxSegmentSize = config.fillsSegments() ? MAX_SEGMENT_SIZE : MAX_APPENDED_SEGMENT_SIZE;
        fullSegmentSize = Math.max(MIN_SEGMENT_SIZE, Math.min(maxSegmentSize, retentionBytes / SEGMENTS_PER_BUDGET));
        nextSegmentSize = Math.min(INITIAL_SEGMENT_SIZE, fullSegmentSize);
        segments = new ArrayList<>(existingSegments);
        List<String> usedNames = segments.stream().map(Segment::getName).toList();
        for (long sequence : Segment.FILE_NAMES.listNumbers(disk)) {
            nextSequence = sequence + 1;
            String name = Segment.FILE_NAMES.formatName(sequence);
            if (!usedNames.contains(name)) {
                disk.deleteFile(name);
            }
        }
        if (segments.isEmpty()) {
            preallocateSegments(Math.min(config.preallocatedBytes(), retentionBytes));
        }
        if (spareSegments.isEmpty()) {
            spareSegments.add(prepareSegment(null));
        }
    }

    /** Returns the segment that holds the entry {@code index}. */
    Segment findSegment(long index) {
        return segments.get(SegmentScanner.findSegmentIndex(segments, index));
    }

    /** Returns the first index above {@code index} that is in another segment, or {@link Long#MAX_VALUE}. */
    long findSegmentEnd(long index) {
        return SegmentScanner.findEndIndex(segments, SegmentScanner.findSegmentIndex(segments, index));
    }

    boolean isSparePrepared() {
        return spareSegments.element().isWritable();
    }

    /** Fills the spare slightly faster than {@code activeSegment} is used up, so that the zeros cause no burst of writes. */
    void fillSpare(Segment activeSegment) {
        spareSegments.element().fillStep(disk, FILL_SPEED_RATIO * activeSegment.getUsedFraction());
    }

    /**
     * Appends the spare segment to the list, even if its file is not yet prepared, trims the list and prepares the next
     * spare.
     *
     * @param unsyncedSegmentCount how many segments at the end of the list are still being written
     */
    Segment startSegment(RecordBatch firstRecord, int unsyncedSegmentCount) {
        deleteExcessSpares();
        Segment recycledSegment = trimSegments(segments.size() - unsyncedSegmentCount);
        Segment segment = spareSegments.remove();
        segment.setFirstRecord(firstRecord);
        segments.add(segment);
        if (spareSegments.isEmpty()) {
            spareSegments.add(prepareSegment(recycledSegment));
        }
        return segment;
    }

    /** Returns the lowest index in any segment, or {@link Long#MAX_VALUE}. */
    long findFirstIndex() {
        return SegmentScanner.findEndIndex(segments, -1);
    }

    private void preallocateSegments(long byteCount) throws IOException {
        for (long index = 0; index < byteCount / fullSegmentSize; index++) {
            Segment segment = new Segment(nextSequence++, fullSegmentSize);
            segment.preallocateFile(disk);
            spareSegments.add(segment);
            nextSegmentSize = fullSegmentSize;
        }
    }

    /** Snapshots displace preallocated segments before they displace entries. */
    private void deleteExcessSpares() {
        while (spareSegments.size() > 1 && isBudgetExceeded()) {
            List<Segment> excess = List.of(spareSegments.removeLast());
            disk.submitTask(Disk.Queue.MAINTENANCE, () -> deleteSegments(excess));
        }
    }

    private boolean isBudgetExceeded() {
        return computeUsedBytes() + nextSegmentSize > retentionBytes;
    }

    /** Removes the oldest segments while the budget is exceeded, deletes all but one of them, and returns that one. */
    private @Nullable Segment trimSegments(int syncedSegmentCount) {
        long firstRequiredIndex = snapshots.getLatest().index() + 1;
        int obsoleteCount =
                SegmentScanner.findSegmentIndex(segments.subList(0, syncedSegmentCount), firstRequiredIndex);
        List<Segment> removedSegments = new ArrayList<>();
        while (removedSegments.size() < obsoleteCount && isBudgetExceeded()) {
            removedSegments.add(segments.remove(0));
            snapshots.deleteSnapshotsBefore(findFirstIndex() - 1);
        }
        if (removedSegments.isEmpty()) {
            return null;
        }
        Segment recycledSegment = removedSegments.remove(removedSegments.size() - 1);
        if (!removedSegments.isEmpty()) {
            disk.submitTask(Disk.Queue.MAINTENANCE, () -> deleteSegments(removedSegments));
        }
        return recycledSegment;
    }

    private void deleteSegments(List<Segment> removedSegments) throws IOException {
        for (Segment segment : removedSegments) {
            segment.closeFile();
            disk.deleteFile(segment.getName());
        }
    }

    private long computeUsedBytes() {
        long usedBytes = snapshots.computeUsedBytes();
        for (Segment segment : spareSegments) {
            usedBytes += segment.getFileSize();
        }
        for (Segment segment : segments) {
            usedBytes += segment.getFileSize();
        }
        return usedBytes;
    }

    private Segment prepareSegment(@Nullable Segment recycledSegment) {
        Segment segment = new Segment(
                nextSequence++, Math.max(nextSegmentSize, recycledSegment == null ? 0 : recycledSegment.getFileSize()));
        nextSegmentSize = Math.min(2 * nextSegmentSize, fullSegmentSize);
        disk.submitTask(Disk.Queue.MAINTENANCE, new Disk.Task() {
            private @Nullable DiskFile file;
            private long fileSize;

            @Override
            public void run() throws IOException {
                file = segment.prepareFile(disk, recycledSegment);
                fileSize = file.getSize();
            }

            @Override
            public void onComplete() {
                segment.setPreparedFile(Objects.requireNonNull(file), fileSize);
            }
        });
        return segment;
    }
}
