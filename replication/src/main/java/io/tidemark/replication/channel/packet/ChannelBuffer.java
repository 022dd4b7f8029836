package io.tidemark.replication.channel.packet;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.base.Invariant;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.MutableDirectBuffer;

/** The retained suffix of a byte stream, contiguous in memory and addressed by stream position. */
public final class ChannelBuffer {
    private static final int MAX_LENGTH = 1 << 29;
    private static final int MAX_IDLE_CAPACITY = 8 << 20;
    private static final int PREFETCH_BLOCK_LENGTH = 512;
    private static final byte[] EMPTY = {};

    private byte[] bytes = EMPTY;
    private final HeapBuffer buffer = new HeapBuffer(EMPTY);
    private long firstBytePosition;
    private long startPosition;
    private long endPosition;

    public ChannelBuffer() {}

    public ChannelBuffer(long position) {
        firstBytePosition = position;
        startPosition = position;
        endPosition = position;
    }

    public long getStartPosition() {
        return startPosition;
    }

    public long getEndPosition() {
        return endPosition;
    }

    public int getLength() {
        return (int) (endPosition - startPosition);
    }

    public MutableDirectBuffer getBuffer() {
        return buffer;
    }

    /** Returns the offset of {@code position} in the buffer, valid until the next append or removal. */
    public int getOffset(long position) {
        return (int) (position - firstBytePosition);
    }

    /** Appends {@code length} bytes for the caller to fill, and returns their offset in the buffer. */
    public int append(int length) {
        if (length > bytes.length - getOffset(endPosition)) {
            ensureCapacity(getLength() + length);
        }
        int offset = getOffset(endPosition);
        endPosition += length;
        if ((offset & (PREFETCH_BLOCK_LENGTH - 1)) + length >= PREFETCH_BLOCK_LENGTH) {
            buffer.prefetchRange(offset + length, 2 * PREFETCH_BLOCK_LENGTH);
        }
        return offset;
    }

    /** Loads the next {@code length} bytes to be appended into the processor's cache. */
    public void prefetchTail(int length) {
        buffer.prefetchRange(getOffset(endPosition), Math.min(length, bytes.length));
    }

    public void removeBefore(long position) {
        Invariant.check(
                position >= startPosition && position <= endPosition, "position is retained", position, startPosition);
        startPosition = position;
        if (bytes.length > MAX_IDLE_CAPACITY && getLength() < bytes.length / 16) {
            moveTo(new byte[bytes.length / 4]);
        } else if (startPosition == endPosition) {
            firstBytePosition = position;
        }
    }

    public void writeBytes(DataOutput output) throws IOException {
        output.write(bytes, getOffset(startPosition), getLength());
    }

    /** Frees the unused capacity. */
    public void trimToLength() {
        moveTo(new byte[getLength()]);
    }

    /** Leaves at least half of the array free, so that each byte is moved a constant number of times on average. */
    private void ensureCapacity(int length) {
        Invariant.check(length <= MAX_LENGTH, "queue length is within its limit", length, MAX_LENGTH);
        moveTo(2 * length <= bytes.length ? bytes : new byte[3 * length]);
    }

    private void moveTo(byte[] destination) {
        System.arraycopy(bytes, getOffset(startPosition), destination, 0, getLength());
        bytes = destination;
        buffer.wrap(destination);
        firstBytePosition = startPosition;
    }
}
