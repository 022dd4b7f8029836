package io.tidemark.workload.replay;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A sequence of longs that one thread appends and any thread reads afterwards. Values are zigzag varints in a ring of
 * preallocated chunks. Only when the ring is nearly full does a background thread spill the oldest chunks to a
 * temporary file, because on one machine those writes would compete with the flushes that are being measured.
 */
final class LongSpool implements Closeable {
    private static final int MIN_CHUNK_COUNT = 4;

    private final byte[][] chunks;
    private final CompletableFuture<?>[] spills;
    private final int chunkLength;
    private final FileChannel spillFile;
    private final ExecutorService spillExecutor = Executors.newSingleThreadExecutor();

    private long spilledChunkCount;
    private long writeChunkNumber;
    private byte[] writeChunk;
    private int writeOffset;

    LongSpool(Path spillDirectory, long memoryBytes, int chunkLength) throws IOException {
        int chunkCount = Math.toIntExact(Math.max(MIN_CHUNK_COUNT, memoryBytes / chunkLength));
        this.chunkLength = chunkLength;
        chunks = new byte[chunkCount][chunkLength];
        spills = new CompletableFuture<?>[chunkCount];
        writeChunk = chunks[0];
        Path file = Files.createTempFile(spillDirectory, "history", ".spool");
        spillFile = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
    }

    void appendLong(long value) {
        long bits = (value << 1) ^ (value >> 63);
        for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
            appendByte((byte) (bits | 0x80));
        }
        appendByte((byte) bits);
    }

    /** Nothing may be appended afterwards. */
    Reader openReader() {
        return new Reader();
    }

    @Override
    public void close() throws IOException {
        spillExecutor.shutdown();
        spillFile.close();
    }

    private void appendByte(byte value) {
        if (writeOffset == chunkLength) {
            startNextChunk();
        }
        writeChunk[writeOffset++] = value;
    }

    private void startNextChunk() {
        writeChunkNumber++;
        if (writeChunkNumber - spilledChunkCount >= chunks.length - Math.max(1, chunks.length / 16)) {
            int oldestIndex = getChunkIndex(spilledChunkCount++);
            spills[oldestIndex] = CompletableFuture.runAsync(() -> spillChunk(chunks[oldestIndex]), spillExecutor);
        }
        int index = getChunkIndex(writeChunkNumber);
        if (writeChunkNumber >= chunks.length) {
            spills[index].join();
        }
        writeChunk = chunks[index];
        writeOffset = 0;
    }

    private void spillChunk(byte[] chunk) {
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(chunk); buffer.hasRemaining(); ) {
                spillFile.write(buffer);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private int getChunkIndex(long chunkNumber) {
        return (int) (chunkNumber % chunks.length);
    }

    /** One pass over the values. */
    final class Reader {
        private long chunkNumber = -1;
        private byte[] chunk = new byte[chunkLength];
        private int offset = chunkLength;

        boolean hasRemaining() {
            return chunkNumber * chunkLength + offset < writeChunkNumber * chunkLength + writeOffset;
        }

        long readLong() {
            long bits = 0;
            byte next = -1;
            for (int shift = 0; next < 0; shift += 7) {
                if (offset == chunkLength) {
                    loadNextChunk();
                }
                next = chunk[offset++];
                bits |= (next & 0x7FL) << shift;
            }
            return (bits >>> 1) ^ -(bits & 1);
        }

        private void loadNextChunk() {
            offset = 0;
            if (++chunkNumber >= spilledChunkCount) {
                chunk = chunks[getChunkIndex(chunkNumber)];
                return;
            }
            spills[getChunkIndex(chunkNumber)].join();
            try {
                for (ByteBuffer buffer = ByteBuffer.wrap(chunk); buffer.hasRemaining(); ) {
                    if (spillFile.read(buffer, chunkNumber * chunkLength + buffer.position()) < 0) {
                        throw new EOFException("the history spool ends inside chunk " + chunkNumber);
                    }
                }
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }
    }
}
