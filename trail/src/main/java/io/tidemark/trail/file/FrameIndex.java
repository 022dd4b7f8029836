package io.tidemark.trail.file;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.agrona.collections.LongArrayList;

/**
 * The index of a part. For each Zstandard frame it has a big-endian record: the frame's length and a word count as int32, and that many int64
 * words of a blocked Bloom filter of the frame's orders. An order sets bits of one word, so a search reads 16 bytes for each frame.
 */
final class FrameIndex {
    private static final int HEADER_LENGTH = 2 * Integer.BYTES;
    private static final int BITS_PER_KEY = 6;
    private static final int BIT_INDEX_LENGTH = 6;

    /** An order has about three rows, which gives one false positive in 1,000 frames. */
    private static final int ROWS_PER_WORD = 6;

    private final FileChannel file;
    private final long length;
    private final ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);
    private long nextRecordOffset;
    private long frameOffset;
    private int frameLength;
    private int wordCount;

    /** Starts before the first record in the first {@code length} bytes of {@code file}. */
    FrameIndex(FileChannel file, long length) {
        this.file = file;
        this.length = length;
    }

    /** The mixing function is that of SplitMix64. */
    static long hashOrder(String account, long orderId) {
        long hash = orderId + 0x9E3779B97F4A7C15L * account.hashCode();
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    static byte[] encodeRecord(int frameLength, LongArrayList orderHashes) {
        long[] words = new long[orderHashes.size() / ROWS_PER_WORD + 1];
        for (int row = 0; row < orderHashes.size(); row++) {
            words[getWordIndex(orderHashes.getLong(row), words.length)] |= getMask(orderHashes.getLong(row));
        }
        ByteBuffer record = ByteBuffer.allocate(HEADER_LENGTH + words.length * Long.BYTES);
        record.putInt(frameLength).putInt(words.length).asLongBuffer().put(words);
        return record.array();
    }

    /** Moves to the next frame, and returns false if there is no further complete record. */
    boolean nextFrame() throws IOException {
        if (nextRecordOffset + HEADER_LENGTH > length) {
            return false;
        }
        long header = readLong(nextRecordOffset);
        frameOffset += frameLength;
        frameLength = (int) (header >> Integer.SIZE);
        wordCount = (int) header;
        if (frameLength <= 0
                || frameLength > PartBuffer.MAX_FRAME_LENGTH
                || wordCount <= 0
                || wordCount > PartBuffer.MAX_FRAME_ROW_COUNT) {
            throw new IOException("the index record at offset " + nextRecordOffset + " is damaged");
        }
        nextRecordOffset += HEADER_LENGTH + (long) wordCount * Long.BYTES;
        return nextRecordOffset <= length;
    }

    boolean mayContainOrder(long orderHash) throws IOException {
        long word = readLong(nextRecordOffset - (long) (wordCount - getWordIndex(orderHash, wordCount)) * Long.BYTES);
        return (word & getMask(orderHash)) == getMask(orderHash);
    }

    long getFrameOffset() {
        return frameOffset;
    }

    int getFrameLength() {
        return frameLength;
    }

    static ByteBuffer readFully(FileChannel file, long offset, ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            if (file.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("a file ends before offset " + (offset + buffer.limit()));
            }
        }
        return buffer.flip();
    }

    private long readLong(long offset) throws IOException {
        return readFully(file, offset, buffer.clear()).getLong();
    }

    private static int getWordIndex(long hash, int wordCount) {
        return (int) (hash >>> (BITS_PER_KEY * BIT_INDEX_LENGTH)) % wordCount;
    }

    private static long getMask(long hash) {
        long mask = 0;
        for (int bit = 0; bit < BITS_PER_KEY; bit++) {
            mask |= 1L << (hash >>> (bit * BIT_INDEX_LENGTH));
        }
        return mask;
    }
}
