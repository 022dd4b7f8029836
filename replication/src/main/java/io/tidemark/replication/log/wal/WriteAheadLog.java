package io.tidemark.replication.log.wal;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.file.FileHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.agrona.BitUtil;

/**
 * One circular file in front of the segment files of all replicas of a process. A replica's entry is durable once its copy
 * here is synced, which takes one write and one sync for all entries that arrived during the previous sync. The replica
 * writes its own segments later, in large pieces, and only then may the copy be overwritten.
 *
 * <p>Nothing waits for space: a replica whose bytes are refused syncs its own segment instead. After a crash {@link
 * WalRecovery} copies the frames to the segments, so a replica recovers from its own directory alone.
 *
 * <p>Each {@link WalWriter} belongs to one event loop, and one further thread calls {@link #writeBatch}.
 */
public final class WriteAheadLog {
    public static final String FILE_NAME = "write-ahead-log";

    /** The header has the first page. A batch starts a page, so that no write touches synced bytes. */
    public static final int PAGE_LENGTH = 4_096;

    /** Also the longest frame. */
    public static final int MAX_BATCH_LENGTH = 4 << 20;

    /** The generation of a log whose frames are all in their segments. */
    public static final long EMPTY_GENERATION = 0;

    private static final int BATCHES_PER_FILE = 8;

    private static final class Batch {
        final ByteBuffer bytes;
        final List<Runnable> listeners = new ArrayList<>();
        long number;
        long position;
        int length;

        Batch(int capacity) {
            bytes = ByteBuffer.allocateDirect(capacity).order(LITTLE_ENDIAN);
        }
    }

    private final DiskFile file;
    private final long capacity;
    private final long generation;
    private final List<WalWriter> writers = new ArrayList<>();
    private final CRC32C checksum = new CRC32C();

    // Guarded by this.
    private Batch pendingBatch;
    private Batch writtenBatch;
    private long oldestRetainedPosition;

    private volatile boolean hasPendingFrames;
    private volatile long pendingPosition;
    private volatile long syncedBatchNumber;

    /**
     * Starts an empty log of {@code capacity} bytes, a multiple of 32 KiB. Blocks. The frames of an earlier process are lost,
     * so {@code WalRecovery.emptyLog} must have run.
     */
    public WriteAheadLog(Disk disk, long capacity, RandomGenerator random) throws IOException {
        this.capacity = capacity;
        generation = random.nextLong() | 1;
        int batchCapacity = (int) Math.min(MAX_BATCH_LENGTH, capacity / BATCHES_PER_FILE);
        pendingBatch = new Batch(batchCapacity);
        pendingBatch.number = 1;
        writtenBatch = new Batch(batchCapacity);
        file = disk.openFile(FILE_NAME);
        // A sync of overwritten blocks has no file system metadata to write.
        file.writeZeros(file.getSize(), PAGE_LENGTH + capacity);
        FileHeader.writeFields(file, generation);
        file.sync();
        disk.syncDirectory();
    }

    /** {@code onSynced} is called on the thread of {@link #writeBatch} after a sync that included this writer's bytes: once for all writers that share it. */
    public synchronized WalWriter createWriter(int replicaId, Runnable onSynced) {
        var writer = new WalWriter(this, replicaId, onSynced);
        writers.add(writer);
        return writer;
    }

    /** Forgets a writer whose frames are released. */
    public synchronized void removeWriter(WalWriter writer) {
        writers.remove(writer);
    }

    public boolean hasPendingFrames() {
        return hasPendingFrames;
    }

    /** Writes and syncs the pending frames, and notifies their writers. Blocks. Returns false if there were none. */
    public boolean writeBatch() throws IOException {
        if (!hasPendingFrames) {
            return false;
        }
        beginBatch();
        endBatch();
        return true;
    }

    /** The first step of {@link #writeBatch}, up to the sync. The simulator lets time pass before {@link #endBatch}. */
    public void beginBatch() throws IOException {
        Batch batch = takePendingBatch();
        WalFrame.putChecksums(batch.bytes, batch.length, checksum);
        // The padding holds frames of earlier batches or their remains, and copying a frame twice changes nothing.
        file.write(PAGE_LENGTH + batch.position % capacity, batch.bytes.clear().limit(alignToPage(batch.length)));
    }

    /** The second step of {@link #writeBatch}, on the same thread. */
    public void endBatch() throws IOException {
        Batch batch = writtenBatch;
        file.sync();
        batch.bytes.clear();
        syncedBatchNumber = batch.number;
        for (int i = 0; i < batch.listeners.size(); i++) {
            batch.listeners.get(i).run();
        }
        batch.listeners.clear();
    }

    /** Returns the number of syncs so far. */
    public long getSyncedBatchNumber() {
        return syncedBatchNumber;
    }

    /** Returns whether the frames from {@code position} on use more than half of the file. */
    boolean isHalfFullFrom(long position) {
        return pendingPosition - position > capacity / 2;
    }

    /** Adds a frame to the pending batch, unless that batch or the file is full. */
    synchronized boolean tryAppend(
            WalWriter writer, long segmentSequence, long fileOffset, byte[] content, int offset, int length) {
        Batch batch = pendingBatch;
        int newLength = batch.length + WalFrame.computeLength(length);
        if (newLength > batch.bytes.capacity() || !hasSpaceUpTo(batch.position + alignToPage(newLength))) {
            return false;
        }
        WalFrame.putHeader(
                batch.bytes, batch.length, generation, writer.getReplicaId(), segmentSequence, fileOffset, length);
        batch.bytes.put(batch.length + WalFrame.HEADER_LENGTH, content, offset, length);
        batch.length = newLength;
        if (writer.joinBatch(batch.number, batch.position) && !batch.listeners.contains(writer.getSyncListener())) {
            batch.listeners.add(writer.getSyncListener());
            hasPendingFrames = true;
        }
        return true;
    }

    private boolean hasSpaceUpTo(long endPosition) {
        if (endPosition - oldestRetainedPosition > capacity) {
            oldestRetainedPosition = pendingBatch.position;
            for (int i = 0; i < writers.size(); i++) {
                oldestRetainedPosition =
                        Math.min(oldestRetainedPosition, writers.get(i).getRetainedPosition());
            }
        }
        return endPosition - oldestRetainedPosition <= capacity;
    }

    private synchronized Batch takePendingBatch() {
        Batch batch = pendingBatch;
        pendingBatch = writtenBatch;
        writtenBatch = batch;
        long position = batch.position + alignToPage(batch.length);
        // No batch wraps around the end of the file.
        long remainingLength = capacity - position % capacity;
        pendingBatch.position = remainingLength < batch.bytes.capacity() ? position + remainingLength : position;
        pendingBatch.number = batch.number + 1;
        pendingBatch.length = 0;
        pendingPosition = pendingBatch.position;
        hasPendingFrames = false;
        return batch;
    }

    private static int alignToPage(int length) {
        return BitUtil.align(length, PAGE_LENGTH);
    }
}
