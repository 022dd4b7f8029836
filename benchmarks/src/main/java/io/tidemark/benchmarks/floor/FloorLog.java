package io.tidemark.benchmarks.floor;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A zero-filled file that is overwritten cyclically, so that a sync never has to write metadata. */
final class FloorLog {
    static final int MAX_APPEND_LENGTH = 1 << 18;

    private static final int FILE_LENGTH = 1 << 23;
    private static final int PAGE_LENGTH = 4096;

    private final FileChannel file;
    private long offset;

    FloorLog(Path directory) throws IOException {
        file = FileChannel.open(directory.resolve("log"), CREATE_NEW, WRITE);
        ByteBuffer zeros = ByteBuffer.allocateDirect(PAGE_LENGTH);
        while (offset < FILE_LENGTH) {
            writeBytes(zeros.clear());
        }
        file.force(true);
    }

    /** Consumes {@code bytes}, and returns after {@code fdatasync}. */
    void appendDurably(ByteBuffer bytes) throws IOException {
        if (offset + bytes.remaining() > FILE_LENGTH) {
            offset = 0;
        }
        writeBytes(bytes);
        file.force(false);
    }

    private void writeBytes(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            offset += file.write(bytes, offset);
        }
    }
}
