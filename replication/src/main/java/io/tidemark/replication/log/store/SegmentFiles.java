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
 * oldest segment once the budget is used up, and before that from the {@link ZeroFiles}. Without those, segments start small
 * and double, so that start-up and idle replicas write little.
 */
final class SegmentFiles {
    private static final long INITIAL_SEGMENT_SIZE = 256 << 10;

    private static final double FILL_SPEED_RATIO = 1.1;

    private final Disk disk;
    private final SnapshotStore snapshots;
    private final long retentionBytes;
    private final long fullSegmentSize;
    private final boolean isSparse;
    private final Deque<Long> zeroFileNumbers;
    private final List<Segment> segments;
    private long nextSequence;
    private long nextSegmentSize;
    private Segment spareSegment;

    /** Adopts {@code existingSegments} and deletes the other segment files, which hold no records. */
    SegmentFiles(
            Disk disk,
            SnapshotStore snapshots,
            LogConfig config,
            List<Segment> existingSegments,
            boolean startsAtFullSize)
            throws IOException {
        this.disk = disk;
        this.snapshots = snapshots;
        retentionBytes = config.retentionBytes();
        fullSegmentSize = config.getSegmentSize();
        isSparse = !config.fillsSegments();
        ZeroFiles.createFiles(disk, config);
        zeroFileNumbers = new ArrayDeque<>(ZeroFiles.FILE_NAMES.listNumbers(disk));
        nextSegmentSize = zeroFileNumbers.isEmpty() && !startsAtFullSize
                ? Math.min(INITIAL_SEGMENT_SIZE, fullSegmentSize)
                : fullSegmentSize;
        segments = new ArrayList<>(existingSegments);
        List<String> usedNames = segments.stream().map(Segment::getName).toList();
        for (long sequence : Segment.FILE_NAMES.listNumbers(disk)) {
            nextSequence = sequence + 1;
            String name = Segment.FILE_NAMES.formatName(sequence);
            if (!usedNames.contains(name)) {
                disk.deleteFile(name);
            }
        }
        spareSegment = prepareSegment(null);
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
        return spareSegment.isWritable();
    }

    /** Fills the spare slightly faster than {@code activeSegment} is used up, so that the zeros cause no burst of writes. */
    void fillSpare(Segment activeSegment) {
        if (!isSparse) {
            spareSegment.fillStep(disk, FILL_SPEED_RATIO * activeSegment.getUsedFraction());
        }
    }

    /**
     * Appends the spare segment to the list, even if its file is not yet prepared, trims the list and prepares the next
     * spare.
     *
     * @param unsyncedSegmentCount how many segments at the end of the list are still being written
     */
    Segment startSegment(RecordBatch firstRecord, int unsyncedSegmentCount) {
        deleteExcessZeroFiles();
        Segment recycledSegment = trimSegments(segments.size() - unsyncedSegmentCount);
        Segment segment = spareSegment;
        segment.setFirstRecord(firstRecord);
        segments.add(segment);
        spareSegment = prepareSegment(recycledSegment);
        return segment;
    }

    /** Returns the lowest index in any segment, or {@link Long#MAX_VALUE}. */
    long findFirstIndex() {
        return SegmentScanner.findEndIndex(segments, -1);
    }

    /** Snapshots displace zeros before they displace entries. */
    private void deleteExcessZeroFiles() {
        while (!zeroFileNumbers.isEmpty() && isBudgetExceeded()) {
            String name = ZeroFiles.FILE_NAMES.formatName(zeroFileNumbers.removeLast());
            disk.submitTask(Disk.Queue.MAINTENANCE, () -> disk.deleteFile(name));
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
        long usedBytes =
                snapshots.computeUsedBytes() + spareSegment.getFileSize() + zeroFileNumbers.size() * fullSegmentSize;
        for (Segment segment : segments) {
            usedBytes += segment.getFileSize();
        }
        return usedBytes;
    }

    private @Nullable String takeZeroFile() {
        return zeroFileNumbers.isEmpty() ? null : ZeroFiles.FILE_NAMES.formatName(zeroFileNumbers.remove());
    }

    private Segment prepareSegment(@Nullable Segment recycledSegment) {
        Segment segment = new Segment(
                nextSequence++, Math.max(nextSegmentSize, recycledSegment == null ? 0 : recycledSegment.getFileSize()));
        nextSegmentSize = Math.min(2 * nextSegmentSize, fullSegmentSize);
        String reusedName = recycledSegment == null ? takeZeroFile() : recycledSegment.getName();
        disk.submitTask(Disk.Queue.MAINTENANCE, new Disk.Task() {
            private @Nullable DiskFile file;
            private long fileSize;

            @Override
            public void run() throws IOException {
                if (recycledSegment != null) {
                    recycledSegment.closeFile();
                }
                file = segment.prepareFile(disk, reusedName, isSparse);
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
