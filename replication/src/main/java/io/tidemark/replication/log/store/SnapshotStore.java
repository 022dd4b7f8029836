package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.file.Snapshot;
import io.tidemark.replication.log.file.SnapshotFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's snapshots. A snapshot is written under a temporary name and renamed once it is complete and synced. Only the
 * event-loop thread may call, and any method may throw {@link StorageException}.
 */
public final class SnapshotStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotStore.class);
    private static final String SAVED_NAME = "saved-snapshot.tmp";
    private static final String RECEIVED_NAME = "received-snapshot.tmp";

    private final Disk disk;
    private final NavigableMap<Long, Snapshot> snapshots = new TreeMap<>();
    private Snapshot latest = Snapshot.INITIAL;

    /** Finds the snapshots, and deletes damaged ones until the latest is intact. Blocks. */
    public SnapshotStore(Disk disk) {
        this.disk = disk;
        try {
            disk.deleteFile(SAVED_NAME);
            disk.deleteFile(RECEIVED_NAME);
            disk.deleteFile(LogHistory.RECEIVED_NAME);
            List<Long> indexes = SnapshotFile.FILE_NAMES.listNumbers(disk);
            for (int i = indexes.size() - 1; i >= 0; i--) {
                recoverSnapshot(SnapshotFile.FILE_NAMES.formatName(indexes.get(i)));
            }
            // A killed process may have renamed a snapshot without syncing the name.
            disk.syncDirectory();
        } catch (IOException e) {
            throw new StorageException(disk, e);
        }
    }

    /** Returns the durable snapshot with the highest index, or {@link Snapshot#INITIAL}. */
    public Snapshot getLatest() {
        return latest;
    }

    public @Nullable Snapshot findSnapshot(long index) {
        return snapshots.get(index);
    }

    /** Runs {@code writer} on a background thread, and {@code completion} on the event loop once the file is durable. */
    public void saveSnapshot(long index, long term, Snapshot.StateWriter writer, Runnable completion) {
        publishFile(SAVED_NAME, file -> Optional.of(SnapshotFile.writeState(file, index, term, writer)), completion);
    }

    /** Verifies a snapshot and passes its content to {@code reader} on a background thread. Damage stops the replica. */
    public void loadSnapshot(Snapshot snapshot, Snapshot.StateReader reader, Runnable completion) {
        Disk.Task load = () -> {
            try (DiskFile file = openSnapshot(snapshot)) {
                SnapshotFile.readState(file, snapshot, reader);
            }
        };
        disk.submitTask(Disk.Queue.BULK, Disk.Task.of(load, completion));
    }

    /** Verifies a snapshot in the background, which also brings it into the page cache. Damage stops the replica. */
    public void verifySnapshot(Snapshot snapshot, Runnable completion) {
        Disk.Task verification = () -> {
            try (DiskFile file = openSnapshot(snapshot)) {
                SnapshotFile.checkIntact(file, snapshot);
            }
        };
        disk.submitTask(Disk.Queue.BULK, Disk.Task.of(verification, completion));
    }

    /** Reads raw bytes of the file, for {@link #receiveChunk} on another replica, in the background. They end at the position of {@code target}. */
    public void readChunk(Snapshot snapshot, long offset, ByteBuffer target, Runnable completion) {
        Disk.Task read = () -> {
            try (DiskFile file = openSnapshot(snapshot)) {
                target.position(file.read(offset, target));
            }
        };
        disk.submitTask(Disk.Queue.BULK, Disk.Task.of(read, completion));
    }

    /** Writes the next part of another replica's file in the background. Offset 0 starts a new file. */
    public void receiveChunk(long offset, ByteBuffer chunk, Runnable completion) {
        receiveChunk(RECEIVED_NAME, offset, chunk, completion);
    }

    void receiveChunk(String fileName, long offset, ByteBuffer chunk, Runnable completion) {
        long endOffset = offset + chunk.remaining();
        Disk.Task write = () -> {
            if (offset == 0) {
                disk.deleteFile(fileName);
            }
            try (DiskFile file = disk.openFile(fileName)) {
                file.write(offset, chunk);
                if (offset / SnapshotFile.SYNC_INTERVAL_BYTES != endOffset / SnapshotFile.SYNC_INTERVAL_BYTES) {
                    file.sync();
                }
            }
        };
        disk.submitTask(Disk.Queue.BULK, Disk.Task.of(write, completion));
    }

    /** Adds the received file to the snapshots if it is intact. Runs {@code completion} in either case. */
    public void publishReceivedFile(Runnable completion) {
        publishReceivedFile(RECEIVED_NAME, completion);
    }

    void publishReceivedFile(String fileName, Runnable completion) {
        publishFile(
                fileName,
                file -> SnapshotFile.isIntact(file) ? SnapshotFile.readHeader(file) : Optional.empty(),
                completion);
    }

    /** Returns a view of the snapshots by index. */
    NavigableMap<Long, Snapshot> getSnapshots() {
        return Collections.unmodifiableNavigableMap(snapshots);
    }

    long computeUsedBytes() {
        long usedBytes = 0;
        for (Snapshot snapshot : snapshots.values()) {
            usedBytes += snapshot.fileSize();
        }
        return usedBytes;
    }

    /** Deletes the snapshots below {@code index}, except the latest. */
    void deleteSnapshotsBefore(long index) {
        NavigableMap<Long, Snapshot> obsoleteSnapshots = snapshots.headMap(Math.min(index, latest.index()), false);
        for (long obsoleteIndex : obsoleteSnapshots.keySet()) {
            // The queue orders the deletion behind any verification of the same file.
            disk.submitTask(Disk.Queue.BULK, () -> disk.deleteFile(SnapshotFile.FILE_NAMES.formatName(obsoleteIndex)));
        }
        obsoleteSnapshots.clear();
    }

    private void recoverSnapshot(String name) throws IOException {
        try (DiskFile file = disk.openReadOnlyFile(name)) {
            Optional<Snapshot> snapshot = SnapshotFile.readHeader(file);
            if (snapshot.isPresent() && (!snapshots.isEmpty() || SnapshotFile.isIntact(file))) {
                addSnapshot(snapshot.get());
            } else {
                LOGGER.warn("Deleting {} in {} because its checksum does not match", name, disk);
                disk.deleteFile(name);
            }
        }
    }

    private void addSnapshot(Snapshot snapshot) {
        snapshots.put(snapshot.index(), snapshot);
        if (snapshot.index() > latest.index()) {
            latest = snapshot;
        }
    }

    private DiskFile openSnapshot(Snapshot snapshot) throws IOException {
        return disk.openReadOnlyFile(SnapshotFile.FILE_NAMES.formatName(snapshot.index()));
    }

    private void publishFile(String temporaryName, FileFinisher finisher, Runnable completion) {
        disk.submitTask(Disk.Queue.BULK, new Disk.Task() {
            private Optional<Snapshot> snapshot = Optional.empty();

            @Override
            public void run() throws IOException {
                try (DiskFile file = disk.openFile(temporaryName)) {
                    snapshot = finisher.finishFile(file);
                    file.sync();
                }
                if (snapshot.isPresent()) {
                    disk.renameFile(
                            temporaryName,
                            SnapshotFile.FILE_NAMES.formatName(snapshot.get().index()));
                    disk.syncDirectory();
                }
            }

            @Override
            public void onComplete() {
                snapshot.ifPresent(SnapshotStore.this::addSnapshot);
                completion.run();
            }
        });
    }

    /** Completes a temporary file, and returns the snapshot in it or nothing if it is damaged. */
    @FunctionalInterface
    private interface FileFinisher {
        Optional<Snapshot> finishFile(DiskFile file) throws IOException;
    }
}
