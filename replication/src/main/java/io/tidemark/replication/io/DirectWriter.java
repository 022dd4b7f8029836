package io.tidemark.replication.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Writes whole pages of a file with {@code O_DIRECT}, in small requests. The page cache would pass them to the device in one
 * burst at the sync, and the write-ahead log would wait behind it (journal/one-commit-path.md).
 */
final class DirectWriter implements Closeable {
    private static final int PAGE_LENGTH = 4_096;
    private static final int MAX_REQUEST_LENGTH = 128 << 10;

    /** Not one for each thread: threads end when idle, and only a full collection would free their buffers. */
    private static final Queue<ByteBuffer> FREE_BUFFERS = new ConcurrentLinkedQueue<>();

    private final FileChannel cachedChannel;
    private final FileChannel directChannel;

    /** {@code cachedChannel} is open on {@code file}, and takes the partial pages. */
    DirectWriter(Path file, FileChannel cachedChannel) {
        this.cachedChannel = cachedChannel;
        directChannel = openDirectChannel(file, cachedChannel);
    }

    /** Writes a prefix of {@code source}, and returns its length. */
    int writePrefix(long position, ByteBuffer source) throws IOException {
        int headLength = Math.floorMod(-position, PAGE_LENGTH);
        int length;
        if (source.remaining() < headLength + PAGE_LENGTH) {
            return cachedChannel.write(source, position);
        } else if (headLength > 0) {
            length = cachedChannel.write(source.slice(source.position(), headLength), position);
        } else {
            int requestLength = Math.min(MAX_REQUEST_LENGTH, source.remaining() & -PAGE_LENGTH);
            ByteBuffer request = takeAlignedBuffer().clear().limit(requestLength);
            length = directChannel.write(request.put(0, source, source.position(), requestLength), position);
            FREE_BUFFERS.add(request);
        }
        source.position(source.position() + length);
        return length;
    }

    @Override
    public void close() throws IOException {
        directChannel.close();
    }

    private static ByteBuffer takeAlignedBuffer() {
        ByteBuffer buffer = FREE_BUFFERS.poll();
        return buffer != null
                ? buffer
                : ByteBuffer.allocateDirect(MAX_REQUEST_LENGTH + PAGE_LENGTH).alignedSlice(PAGE_LENGTH);
    }

    /** Returns {@code cachedChannel} on a file system that cannot write single pages directly. */
    private static FileChannel openDirectChannel(Path file, FileChannel cachedChannel) {
        try {
            return PAGE_LENGTH % Files.getFileStore(file).getBlockSize() == 0
                    ? FileChannel.open(file, StandardOpenOption.WRITE, getDirectOption())
                    : cachedChannel;
        } catch (IOException | UnsupportedOperationException unsupported) {
            return cachedChannel;
        }
    }

    /** Uses reflection, because javac 25 warns about a reference to this class, and no annotation suppresses that. */
    private static OpenOption getDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("the Java runtime lacks the module jdk.unsupported", error);
        }
    }
}
