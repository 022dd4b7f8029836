package io.tidemark.replication.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. All methods block, and different threads may call them concurrently. */
public interface DiskFile extends Closeable {
    long getSize() throws IOException;

    /** Reads until {@code target} is full or the file ends, and returns the number of bytes read. */
    int read(long position, ByteBuffer target) throws IOException;

    /** Writes all remaining bytes of {@code source}. Until {@link #sync}, power loss may discard any of the sectors. */
    void write(long position, ByteBuffer source) throws IOException;

    /** Makes the content and size durable ({@code fdatasync}). */
    void sync() throws IOException;

    /** Like {@link #sync}, but does not queue behind the syncs of the process's other files. */
    default void syncUrgently() throws IOException {
        sync();
    }

    default void writeZeros(long startPosition, long endPosition) throws IOException {
        ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(1 << 20, Math.max(0, endPosition - startPosition)));
        for (long position = startPosition; position < endPosition; position += zeros.capacity()) {
            write(position, zeros.clear().limit((int) Math.min(zeros.capacity(), endPosition - position)));
        }
    }
}
