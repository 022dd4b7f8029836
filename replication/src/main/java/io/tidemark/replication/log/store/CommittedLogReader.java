package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Segment;
import io.tidemark.replication.log.file.SegmentScanner;
import io.tidemark.replication.log.file.Snapshot;
import io.tidemark.replication.log.file.SnapshotFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;

/**
 * Reads the committed entries in a replica's directory, from the oldest snapshot that the retained log continues. It writes
 * nothing and keeps no file open, so the replica may be running: the reader then ends at what was committed when it was
 * created.
 *
 * <p>An entry counts as committed once a later record says so. A leader appends such a record when it becomes idle.
 */
public final class CommittedLogReader {
    private final Disk disk;
    private final Snapshot snapshot;
    private final int scanSegmentCount;
    private SegmentScanner scanner;
    private Iterator<Segment> remainingSegments;
    private long commitIndex;
    private long lastStoredIndex;
    private long lastReadIndex;
    private boolean isSegmentOpen;

    public CommittedLogReader(Path directory) throws IOException {
        this(new FileDisk(directory, () -> {}));
    }

    public CommittedLogReader(Disk disk) throws IOException {
        this(disk, 0);
    }

    /** Starts from the oldest usable snapshot whose index is at least {@code minSnapshotIndex}. */
    public CommittedLogReader(Disk disk, long minSnapshotIndex) throws IOException {
        this(disk, minSnapshotIndex, Integer.MAX_VALUE);
    }

    /** Reading ends after about {@code scanSegmentCount} segments, and each {@link #rescanLog} adds as many, whatever the log's length. */
    public CommittedLogReader(Disk disk, long minSnapshotIndex, int scanSegmentCount) throws IOException {
        this.disk = disk;
        this.scanSegmentCount = scanSegmentCount;
        scanner = new SegmentScanner(disk);
        snapshot = findOldestSnapshot(verifySegments(minSnapshotIndex + 1));
        lastReadIndex = snapshot.index();
        commitIndex = Math.max(commitIndex, snapshot.index());
        remainingSegments = scanner.findSegmentsFrom(snapshot.index() + 1).iterator();
    }

    /** Returns the indexes of the snapshot files in ascending order. */
    public static List<Long> listSnapshotIndexes(Disk disk) throws IOException {
        return SnapshotFile.FILE_NAMES.listNumbers(disk);
    }

    /** Extends the reader to the entries that a running replica has committed in the meantime. */
    public void rescanLog() throws IOException {
        scanner = new SegmentScanner(disk);
        if (verifySegments(lastReadIndex + 1) > lastReadIndex + 1) {
            throw createTrimmedError();
        }
        remainingSegments = scanner.findSegmentsFrom(lastReadIndex + 1).iterator();
        isSegmentOpen = false;
    }

    /** Extends the reader to the stored entries that no record marks as committed yet. Some may never be committed. */
    public void includeUnmarkedEntries() {
        includeEntriesUpTo(Long.MAX_VALUE);
    }

    /** Extends the reader to the stored entries up to {@code index}. */
    public void includeEntriesUpTo(long index) {
        commitIndex = Math.max(commitIndex, Math.min(index, lastStoredIndex));
    }

    /** Returns the index behind which reading starts. It is 0 if the whole log is retained. */
    public long getSnapshotIndex() {
        return snapshot.index();
    }

    public long getSnapshotTerm() {
        return snapshot.term();
    }

    /** Returns the index at which reading ends. */
    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the index of the last entry that the replica holds, whether or not it knows it to be committed. */
    public long getLastStoredIndex() {
        return Math.max(lastStoredIndex, commitIndex);
    }

    /** Returns the index of the newest snapshot file, or 0 if there is none. */
    public long findLatestSnapshotIndex() throws IOException {
        return listSnapshotIndexes(disk).stream().reduce(0L, Math::max);
    }

    /** Passes the snapshot at {@code index} to {@code reader}, unless it is damaged or has been deleted. */
    public void loadSnapshotIfIntact(long index, Snapshot.StateReader reader) throws IOException {
        try (DiskFile file = disk.openReadOnlyFile(SnapshotFile.FILE_NAMES.formatName(index))) {
            if (SnapshotFile.isIntact(file)) {
                SnapshotFile.readState(file, SnapshotFile.readHeader(file).orElseThrow(), reader);
            }
        } catch (NoSuchFileException e) {
            // A running replica has replaced it.
        }
    }

    /** Passes the state at {@link #getSnapshotIndex} to {@code reader}. Does nothing if that index is 0. */
    public void loadSnapshot(Snapshot.StateReader reader) throws IOException {
        if (snapshot.index() > 0) {
            try (DiskFile file = disk.openReadOnlyFile(SnapshotFile.FILE_NAMES.formatName(snapshot.index()))) {
                SnapshotFile.readState(file, snapshot, reader);
            }
        }
    }

    /**
     * Moves to the next committed entry that has a payload. Returns false if there is none.
     *
     * @throws IOException if the running replica has trimmed the entry in the meantime
     */
    public boolean nextEntry() throws IOException {
        while (nextRecord()) {
            if (getEntry().getPayloadLength() > 0) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link #nextEntry}, and also stops at an entry without a payload. */
    public boolean nextRecord() throws IOException {
        while (lastReadIndex < commitIndex) {
            if (!isSegmentOpen || !scanner.nextRecord()) {
                openNextSegment();
            } else if (getEntry().getIndex() == lastReadIndex + 1) {
                lastReadIndex++;
                return true;
            }
        }
        return false;
    }

    /** Returns a batch whose current record is the entry. It is valid until {@link #nextEntry} is called again. */
    public RecordBatch getEntry() {
        return scanner.getRecord();
    }

    private void openNextSegment() throws IOException {
        isSegmentOpen = remainingSegments.hasNext() && tryOpenSegment(remainingSegments.next());
        if (!isSegmentOpen) {
            throw createTrimmedError();
        }
    }

    private IOException createTrimmedError() {
        return new IOException("entry " + (lastReadIndex + 1) + " in " + disk
                + " was trimmed while it was being read: read again, or raise the retention budget");
    }

    private boolean tryOpenSegment(Segment segment) throws IOException {
        try {
            scanner.openSegment(segment);
            return true;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Verifies further segments as long as no record marks {@code minIndex} as committed. */
    private long verifySegments(long minIndex) throws IOException {
        List<Segment> segments = scanner.findSegmentsFrom(minIndex);
        for (long count = scanSegmentCount; ; count *= 2) {
            long firstIndex = verifySegments(segments.subList(0, (int) Math.min(count, segments.size())), minIndex);
            if (count >= segments.size() || commitIndex >= minIndex) {
                return firstIndex;
            }
        }
    }

    /** Scans backward to a gap or {@code minIndex}, finds the commit index, and returns the first index behind that. */
    private long verifySegments(List<Segment> segments, long minIndex) throws IOException {
        // A recovered replica that has not started yet holds only a snapshot.
        long firstIndex = segments.isEmpty() && findLatestSnapshotIndex() > 0 ? Math.max(minIndex, 2) : minIndex;
        for (int i = segments.size() - 1; i >= 0 && tryOpenSegment(segments.get(i)); i--) {
            while (scanner.nextRecord()) {
                commitIndex = Math.max(commitIndex, getEntry().getCommitIndex());
                lastStoredIndex = Math.max(lastStoredIndex, getEntry().getIndex());
            }
            if (i + 1 < segments.size() && !scanner.isContinuedBy(segments.get(i + 1))) {
                break;
            }
            firstIndex = segments.get(i).getFirstIndex();
        }
        return Math.max(firstIndex, minIndex);
    }

    private Snapshot findOldestSnapshot(long firstIndex) throws IOException {
        if (firstIndex == 1) {
            return Snapshot.INITIAL;
        }
        for (long index : SnapshotFile.FILE_NAMES.listNumbers(disk)) {
            if (index + 1 >= firstIndex) {
                try (DiskFile file = disk.openReadOnlyFile(SnapshotFile.FILE_NAMES.formatName(index))) {
                    if (SnapshotFile.isIntact(file)) {
                        return SnapshotFile.readHeader(file).orElseThrow();
                    }
                } catch (NoSuchFileException e) {
                    // A running replica has trimmed it, so a later snapshot is the oldest.
                }
            }
        }
        throw new IOException("the log in " + disk + " is intact from entry " + firstIndex
                + " on, but no intact snapshot covers the entries before it");
    }
}
