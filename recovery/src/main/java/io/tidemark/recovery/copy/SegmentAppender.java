package io.tidemark.recovery.copy;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.file.FileHeader;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Segment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Appends received records to segment files, whose sequence number is their first index. */
final class SegmentAppender implements Closeable {
    private static final int SEGMENT_LENGTH = 8 << 20;
    private static final long UNKNOWN_TERM = -1;

    private final Disk disk;
    private final RecordBatch batch = new RecordBatch();
    private @Nullable DiskFile file;
    private long fileLength;
    private long lastIndex;
    private long syncedIndex;
    private long lastTerm = UNKNOWN_TERM;

    /** Continues behind {@code lastIndex} in a new segment, which supersedes a torn end of the previous one. */
    SegmentAppender(Disk disk, long lastIndex) {
        this.disk = disk;
        this.lastIndex = lastIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getSyncedIndex() {
        return syncedIndex;
    }

    /** After an exception, the same records may be appended again. */
    void appendRecords(byte[] records) throws IOException {
        if (records.length == 0) {
            return;
        }
        batch.copyFrom(new UnsafeBuffer(records), 0, records.length);
        long index = lastIndex;
        int length = 0;
        long term = lastTerm;
        while (batch.nextRecord()
                && batch.getIndex() == index + 1
                && (term == UNKNOWN_TERM || batch.getPreviousTerm() == term)) {
            index++;
            term = batch.getTerm();
            length += batch.getRecordLength();
        }
        if (length != records.length) {
            throw new IOException("the received entry " + (index + 1) + " is damaged, or does not continue the copy");
        }
        getOrCreateFile().write(fileLength, ByteBuffer.wrap(records));
        fileLength += length;
        lastIndex = index;
        lastTerm = term;
    }

    void syncRecords() throws IOException {
        if (file != null && syncedIndex < lastIndex) {
            file.sync();
        }
        syncedIndex = lastIndex;
    }

    @Override
    public void close() throws IOException {
        try (DiskFile closedFile = file) {
            syncRecords();
        } finally {
            file = null;
        }
    }

    private DiskFile getOrCreateFile() throws IOException {
        if (file == null || fileLength >= SEGMENT_LENGTH) {
            close();
            String name = Segment.formatName(lastIndex + 1);
            disk.deleteFile(name);
            DiskFile newFile = disk.openFile(name);
            try {
                FileHeader.writeFields(newFile, lastIndex + 1);
                disk.syncDirectory();
            } catch (IOException error) {
                newFile.close();
                throw error;
            }
            file = newFile;
            fileLength = FileHeader.LENGTH;
        }
        return file;
    }
}
