package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Segment;
import io.tidemark.replication.log.file.SegmentScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The list of segments within the retention budget. One spare segment is always prepared in the background, from the
 * oldest segment once the budget is used up, and before that as a sparse file. Only the spare and the latest segments are open.
 */
final class SegmentFiles {

    private final Disk disk;
    private final SnapshotStore snapshots;
    private final LogConfig config;
    private final long retentionBytes;
    private final long segmentSize;
    private final List<Segment> segments;
    private long nextSequence;
    private long trimmedSegmentCount;
    private Segment spareSegment;

    /** Adopts {@code existingSegments} and deletes the other segment files, which hold no records. */
    SegmentFiles(Disk disk, SnapshotStore snapshots, LogConfig config, List<Segment> existingSegments)
            throws IOException {
        this.disk = disk;
        this.snapshots = snapshots;
        this.config = config;
        retentionBytes = config.retentionBytes();
        segmentSize = config.getSegmentSize();
        segments = new ArrayList<>(existingSegments);
        Set<String> usedNames = segments.stream().map(Segment::getName).collect(Collectors.toSet());
        for (long sequence : Segment.listSequences(disk)) {
            nextSequence = Math.max(nextSequence, sequence + 1);
            String name = Segment.formatName(sequence);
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

    /**
     * Appends the spare segment to the list, even if its file is not yet prepared, trims the list and prepares the next
     * spare.
     *
     * @param unsyncedSegmentCount how many segments at the end of the list are still being written
     */
    Segment startSegment(RecordBatch firstRecord, int unsyncedSegmentCount) {
        int syncedSegmentCount = segments.size() - unsyncedSegmentCount;
        closeSegments(segments.subList(0, syncedSegmentCount));
        Segment recycledSegment = trimSegments(syncedSegmentCount);
        Segment segment = spareSegment;
        segment.setFirstRecord(firstRecord);
        segments.add(segment);
        spareSegment = prepareSegment(recycledSegment);
        return segment;
    }

    /**
     * Frees the indexes of the segments that precede both the active log and the latest snapshot.
     *
     * @return the lowest index in the other segments
     */
    long releaseInactiveSegments(int unsyncedSegmentCount) {
        long remainingBytes = config.getActiveBytes(snapshots.getLatest().fileSize());
        int inactiveCount = segments.size();
        while (inactiveCount > 0 && remainingBytes > 0) {
            remainingBytes -= segments.get(--inactiveCount).getFileSize();
        }
        inactiveCount =
                Math.max(0, Math.min(inactiveCount, countObsoleteSegments(segments.size() - unsyncedSegmentCount)));
        segments.subList(0, inactiveCount).stream().filter(Segment::hasIndex).forEach(Segment::releaseIndex);
        return SegmentScanner.findEndIndex(segments, inactiveCount - 1);
    }

    /** Returns the oldest segment of those that lead up to {@code index}, or null if none can hold that entry. */
    @Nullable
    Segment findOldestSegment(long index) {
        Segment oldest = null;
        for (int i = segments.size() - 1; i >= 0; i--) {
            if (segments.get(i).getFirstIndex() <= (oldest == null ? index : oldest.getFirstIndex() - 1)) {
                oldest = segments.get(i);
            }
        }
        return oldest;
    }

    /** Returns the lowest index in any segment, or {@link Long#MAX_VALUE}. */
    private long findFirstIndex() {
        return SegmentScanner.findEndIndex(segments, -1);
    }

    /** Returns the only segment that can hold the entry {@code index}, or null. */
    @Nullable
    Segment findSegmentIfPresent(long index) {
        int segmentIndex = SegmentScanner.findSegmentIndex(segments, index);
        return segmentIndex < 0 ? null : segments.get(segmentIndex);
    }

    /** Returns whether {@code segment} is in the list, and can hold entries from {@code index} on. */
    boolean holdsEntriesFrom(Segment segment, long index) {
        return segments.indexOf(segment) >= Math.max(0, SegmentScanner.findSegmentIndex(segments, index));
    }

    /** Deletes {@code segment}, if it is in the list, and all earlier ones. Returns false if one of them is unsynced. */
    boolean tryDiscardSegments(Segment segment, int unsyncedSegmentCount) {
        List<Segment> prefix = segments.subList(0, segments.indexOf(segment) + 1);
        if (prefix.size() > segments.size() - unsyncedSegmentCount) {
            return false;
        }
        List<Segment> removedSegments = List.copyOf(prefix);
        prefix.clear();
        closeSegments(removedSegments);
        disk.submitTask(Disk.Queue.MAINTENANCE, () -> deleteSegments(removedSegments));
        return true;
    }

    /** Adds a copied segment that the oldest one continues. */
    void prependSegment(Segment segment) {
        segments.add(0, segment);
    }

    long getTrimmedSegmentCount() {
        return trimmedSegmentCount;
    }

    boolean hasFreeBudget() {
        return computeUsedBytes() < retentionBytes;
    }

    private void closeSegments(List<Segment> syncedSegments) {
        for (Segment segment : syncedSegments) {
            if (segment.isWritable()) {
                disk.submitTask(Disk.Queue.MAINTENANCE, segment.detachFile()::close);
            }
        }
    }

    /** Returns how many of the first {@code syncedSegmentCount} segments the latest snapshot replaces. It may be -1. */
    private int countObsoleteSegments(int syncedSegmentCount) {
        return SegmentScanner.findSegmentIndex(
                segments.subList(0, syncedSegmentCount), snapshots.getLatest().index() + 1);
    }

    private boolean isBudgetExceeded() {
        return computeUsedBytes() + segmentSize > retentionBytes;
    }

    /** Removes the oldest segments while the budget is exceeded, deletes all but at most one of them, and returns that one. */
    private @Nullable Segment trimSegments(int syncedSegmentCount) {
        int obsoleteCount = countObsoleteSegments(syncedSegmentCount);
        List<Segment> removedSegments = new ArrayList<>();
        while (removedSegments.size() < obsoleteCount && isBudgetExceeded()) {
            removedSegments.add(segments.remove(0));
            trimmedSegmentCount++;
            snapshots.deleteSnapshotsBefore(findFirstIndex() - 1);
        }
        if (removedSegments.isEmpty()) {
            return null;
        }
        // A file keeps its size, so one from a larger budget is deleted.
        boolean isReusable =
                removedSegments.get(removedSegments.size() - 1).getFileSize() <= segmentSize + segmentSize / 2;
        Segment recycledSegment = isReusable ? removedSegments.remove(removedSegments.size() - 1) : null;
        if (!removedSegments.isEmpty()) {
            disk.submitTask(Disk.Queue.MAINTENANCE, () -> deleteSegments(removedSegments));
        }
        return recycledSegment;
    }

    private void deleteSegments(List<Segment> removedSegments) throws IOException {
        for (Segment segment : removedSegments) {
            disk.deleteFile(segment.getName());
        }
    }

    private long computeUsedBytes() {
        long usedBytes = snapshots.computeUsedBytes() + spareSegment.getFileSize();
        for (Segment segment : segments) {
            usedBytes += segment.getFileSize();
        }
        return usedBytes;
    }

    private Segment prepareSegment(@Nullable Segment recycledSegment) {
        Segment segment = new Segment(
                nextSequence++, Math.max(segmentSize, recycledSegment == null ? 0 : recycledSegment.getFileSize()));
        String reusedName = recycledSegment == null ? null : recycledSegment.getName();
        disk.submitTask(Disk.Queue.MAINTENANCE, new Disk.Task() {
            private @Nullable DiskFile file;

            @Override
            public void run() throws IOException {
                file = segment.prepareFile(disk, reusedName);
            }

            @Override
            public void onComplete() {
                segment.setFile(Objects.requireNonNull(file));
            }
        });
        return segment;
    }
}
