package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.LogConfig;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The files of zeros that a new log writes in advance, and later renames to segments. Syncing overwritten blocks takes a
 * third of the time, because nothing is allocated ({@code journal/shared-disk.md}).
 */
public final class ZeroFiles {
    static final NumberedFiles FILE_NAMES = new NumberedFiles("zeros-");

    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(64 << 10).asReadOnlyBuffer();

    private ZeroFiles() {}

    /** Completes the files, unless the log has been opened before. Blocks. Opening a log calls it too. */
    public static void createFiles(Disk disk, LogConfig config) throws IOException {
        if (!Segment.FILE_NAMES.listNumbers(disk).isEmpty()) {
            return;
        }
        long fileSize = config.getSegmentSize();
        long fileCount = Math.min(config.preallocatedBytes(), config.retentionBytes()) / fileSize;
        for (long number = 0; number < fileCount; number++) {
            try (DiskFile file = disk.openFile(FILE_NAMES.formatName(number))) {
                if (file.getSize() < fileSize) {
                    writeZeros(file, file.getSize(), fileSize);
                    file.sync();
                }
            }
        }
    }

    public static void writeZeros(DiskFile file, long startOffset, long endOffset) throws IOException {
        for (long offset = startOffset; offset < endOffset; offset += ZEROS.capacity()) {
            file.write(offset, ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), endOffset - offset)));
        }
    }
}
