package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.file.EntryId;
import io.tidemark.replication.log.file.FileHeader;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Segment;
import io.tidemark.replication.log.file.Snapshot;
import io.tidemark.replication.log.file.SnapshotFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments and snapshots before the latest snapshot. The replica needs none of them, but {@link CommittedLogReader} does. This
 * class verifies them, and extends them backward with a peer's files. Only the event-loop thread may call, and completions run on it.
 */
public final class LogHistory {
    static final String RECEIVED_NAME = "received-history.tmp";

    private static final Logger LOGGER = LoggerFactory.getLogger(LogHistory.class);

    private final Disk disk;
    private final SegmentStore log;
    private final SegmentFiles files;
    private final SnapshotStore snapshots;

    public LogHistory(Disk disk, SegmentStore log, SnapshotStore snapshots) {
        this.disk = disk;
        this.log = log;
        this.snapshots = snapshots;
        files = log.getFiles();
    }

    /** Returns the entry before the oldest segment that precedes {@code lastEntry}, without reading a file. */
    public EntryId findLastMissingEntry(EntryId lastEntry) {
        Segment oldest = files.findOldestSegment(lastEntry.index());
        return oldest == null ? lastEntry : getPreviousEntry(oldest);
    }

    /**
     * Verifies the files backward from the committed and checkpointed {@code lastEntry}, deletes everything before the first gap or
     * damage, and reports the last entry that is then missing. Damage to a file that the replica needs stops it.
     */
    public void verifyFiles(EntryId lastEntry, Consumer<EntryId> completion) {
        Segment segment = files.findSegmentIfPresent(lastEntry.index());
        if (segment == null) {
            snapshots.deleteSnapshotsBefore(lastEntry.index());
            verifyOldestSnapshot(() -> completion.accept(lastEntry));
            return;
        }
        // The queue orders the task before the segment's deletion or reuse.
        submitTask(Disk.Queue.MAINTENANCE, () -> containsEntry(segment, lastEntry), isIntact -> {
            if (!isIntact) {
                discardSegments(segment, lastEntry);
            }
            verifyFiles(isIntact ? getPreviousEntry(segment) : lastEntry, completion);
        });
    }

    public boolean hasFreeBudget() {
        return files.hasFreeBudget();
    }

    /** Returns a number that rises whenever the budget makes the log delete its oldest segment. */
    public long getTrimmedSegmentCount() {
        return files.getTrimmedSegmentCount();
    }

    /** Returns the index of the oldest snapshot from {@code minIndex} on, or {@code minIndex} if there is none. */
    public long findOldestSnapshotIndex(long minIndex) {
        return Optional.ofNullable(snapshots.getSnapshots().ceilingKey(minIndex))
                .orElse(minIndex);
    }

    /** Returns the latest snapshot from {@code minIndex} to {@code maxIndex}, or null. */
    public @Nullable Snapshot findLatestSnapshot(long minIndex, long maxIndex) {
        Map.Entry<Long, Snapshot> entry = snapshots.getSnapshots().floorEntry(maxIndex);
        return entry == null || entry.getKey() < minIndex ? null : entry.getValue();
    }

    /** Reads raw bytes of the segment with the entry {@code index} into {@code target}, and none if there is no such file. */
    public void readSegmentChunk(long index, long offset, ByteBuffer target, Runnable completion) {
        Segment segment = files.findSegmentIfPresent(index);
        Disk.Task read = () -> {
            if (segment != null) {
                try (DiskFile file = disk.openReadOnlyFile(segment.getName())) {
                    target.position(file.read(offset, target));
                } catch (NoSuchFileException e) {
                    LOGGER.debug("{} in {} has been trimmed", segment.getName(), disk, e);
                }
            }
        };
        disk.submitTask(Disk.Queue.BULK, Disk.Task.of(read, completion));
    }

    /** Writes the next part of a peer's segment or snapshot. Offset 0 starts a new file. */
    public void receiveChunk(long offset, ByteBuffer chunk, Runnable completion) {
        snapshots.receiveChunk(RECEIVED_NAME, offset, chunk, completion);
    }

    /** Adds the received file to the snapshots if it is intact. */
    public void publishSnapshot(Runnable completion) {
        snapshots.publishReceivedFile(RECEIVED_NAME, completion);
    }

    /** Prepends the received segment if it is intact up to {@code lastMissingEntry}, and reports the last entry that is then missing. */
    public void publishSegment(EntryId lastMissingEntry, Consumer<EntryId> completion) {
        // The queue orders the task behind the deletion of a discarded copy with the same name.
        submitTask(Disk.Queue.MAINTENANCE, () -> convertReceivedFile(lastMissingEntry), segment -> {
            segment.ifPresent(files::prependSegment);
            completion.accept(segment.map(LogHistory::getPreviousEntry).orElse(lastMissingEntry));
        });
    }

    private static EntryId getPreviousEntry(Segment segment) {
        return new EntryId(segment.getFirstIndex() - 1, segment.getPreviousTerm());
    }

    /** Returns the length of the records up to {@code entry}, or 0 unless they are intact and consecutive. */
    private static int measureRecords(RecordBatch records, EntryId entry) {
        long previousIndex = 0;
        long previousTerm = 0;
        while (records.nextRecord()
                && (previousIndex == 0
                        || (records.getIndex() == previousIndex + 1 && records.getPreviousTerm() == previousTerm))) {
            previousIndex = records.getIndex();
            previousTerm = records.getTerm();
            if (previousIndex == entry.index() && previousTerm == entry.term()) {
                return records.getRecordOffset() + records.getRecordLength();
            }
        }
        return 0;
    }

    private boolean containsEntry(Segment segment, EntryId entry) throws IOException {
        var records = new RecordBatch();
        try {
            if (Segment.inspectFile(disk, segment.getSequence(), records) == null) {
                return false;
            }
            segment.readContent(disk, records);
        } catch (NoSuchFileException e) {
            return false;
        }
        return measureRecords(records, entry) > 0;
    }

    private void discardSegments(Segment segment, EntryId missingEntry) {
        long snapshotIndex = snapshots.getLatest().index();
        if (log.getLastIndex() > snapshotIndex && files.holdsEntriesFrom(segment, snapshotIndex + 1)) {
            throw new StorageException(
                    disk,
                    new IOException(segment.getName() + " is damaged at or before entry " + missingEntry.index()));
        }
        if (log.tryDiscardSegments(segment, missingEntry.index() + 1)) {
            LOGGER.warn(
                    "The log in {} has a gap or damage at or before entry {}, which a peer's copy will replace",
                    disk,
                    missingEntry.index());
        } else {
            log.requestCheckpoint();
        }
    }

    private void verifyOldestSnapshot(Runnable completion) {
        Map.Entry<Long, Snapshot> oldest = snapshots.getSnapshots().firstEntry();
        if (oldest == null) {
            completion.run();
        } else if (oldest.getKey() == snapshots.getLatest().index()) {
            snapshots.verifySnapshot(oldest.getValue(), completion);
        } else {
            submitTask(Disk.Queue.BULK, () -> isSnapshotIntact(oldest.getKey()), isIntact -> {
                if (isIntact) {
                    completion.run();
                } else {
                    LOGGER.warn(
                            "Deleting the snapshot at index {} in {} because its checksum does not match",
                            oldest.getKey(),
                            disk);
                    snapshots.deleteSnapshotsBefore(oldest.getKey() + 1);
                    verifyOldestSnapshot(completion);
                }
            });
        }
    }

    private boolean isSnapshotIntact(long index) throws IOException {
        try (DiskFile file = disk.openReadOnlyFile(SnapshotFile.FILE_NAMES.formatName(index))) {
            return SnapshotFile.isIntact(file);
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Erases the records behind {@code lastEntry}, which the peer may not have committed, and gives the file its header and name. */
    private Optional<Segment> convertReceivedFile(EntryId lastEntry) throws IOException {
        var records = new RecordBatch();
        Segment segment;
        try (DiskFile file = disk.openFile(RECEIVED_NAME)) {
            records.readFrom(file, FileHeader.LENGTH, Math.toIntExact(file.getSize()));
            int length = measureRecords(records, lastEntry);
            records.rewind();
            if (length == 0 || !records.nextRecord()) {
                return Optional.empty();
            }
            segment = new Segment(-records.getIndex(), file.getSize());
            segment.setFirstRecord(records);
            file.writeZeros(FileHeader.LENGTH + length, file.getSize());
            FileHeader.writeFields(file, segment.getSequence());
            file.sync();
        }
        // A discarded segment that returned after a power loss would supersede the copy.
        disk.syncDirectory();
        disk.renameFile(RECEIVED_NAME, segment.getName());
        disk.syncDirectory();
        return Optional.of(segment);
    }

    private <T> void submitTask(Disk.Queue queue, BlockingSupplier<T> work, Consumer<T> completion) {
        var result = new AtomicReference<T>();
        disk.submitTask(
                queue,
                Disk.Task.of(
                        () -> result.set(work.get()), () -> completion.accept(Objects.requireNonNull(result.get()))));
    }

    @FunctionalInterface
    private interface BlockingSupplier<T> {
        T get() throws IOException;
    }
}
