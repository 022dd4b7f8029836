package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.file.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the entries ahead of one sequential reader into the page cache in the background, so that {@link
 * SegmentStore#readRecords} does not wait for the disk. Only the event-loop thread may call.
 */
public final class ReadAhead {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadAhead.class);
    private static final int WINDOW_BYTES = 2 << 20;

    /** One read returns at most this much, so a read that starts in a window ends before its end plus this. */
    private static final int MAX_READ_BYTES = 512 << 10;

    private static final int CHUNK_BYTES = 64 << 10;

    private final Disk disk;
    private final SegmentStore log;
    private @Nullable Segment loadedSegment;
    private long loadedPosition;
    private boolean isLoading;

    ReadAhead(Disk disk, SegmentStore log) {
        this.disk = disk;
        this.log = log;
    }

    /** Returns whether the entry {@code index} is in memory. Otherwise a disk completion follows, after which to call again. */
    public boolean prepareRead(long index) {
        if (log.isBuffered(index)) {
            return true;
        }
        Segment segment = log.findSegment(index);
        long position = segment.getPosition(index);
        if (segment == loadedSegment && position >= loadedPosition && position - loadedPosition < WINDOW_BYTES) {
            return true;
        }
        if (!isLoading) {
            isLoading = true;
            long offset = segment.toFileOffset(position);
            long length = Math.min(WINDOW_BYTES + MAX_READ_BYTES, segment.getEndPosition() - position);
            disk.submitTask(
                    Disk.Queue.MAINTENANCE, Disk.Task.of(() -> loadRange(segment.getName(), offset, length), () -> {
                        isLoading = false;
                        loadedSegment = segment;
                        loadedPosition = position;
                    }));
        }
        return false;
    }

    /** The segment may have been trimmed meanwhile. If it has not, the reader meets the same error and stops the replica. */
    private void loadRange(String fileName, long offset, long length) {
        ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
        try (DiskFile file = disk.openReadOnlyFile(fileName)) {
            for (long loadedLength = 0; loadedLength < length; loadedLength += CHUNK_BYTES) {
                file.read(offset + loadedLength, chunk.clear());
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot read a segment ahead at offset {}", offset, e);
        }
    }
}
