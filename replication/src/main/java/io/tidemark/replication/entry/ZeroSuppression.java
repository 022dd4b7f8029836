package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.base.Invariant;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Omits the zero bytes of an entry's records, which halves them ({@code journal/entry-packing.md}).
 *
 * <p>The packed form is the int32 length of the input, and then one group for each 8 bytes of it: a tag whose bit {@code i}
 * is set if byte {@code i} is not zero, followed by those bytes. A group takes three masked shifts and no branch.
 */
final class ZeroSuppression {
    private static final int LENGTH_PREFIX_LENGTH = Integer.BYTES;
    private static final int MAX_GROUP_LENGTH = 1 + Long.BYTES;
    private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;

    /** Multiplying by this collects bit 0 of each byte in the highest byte. */
    private static final long TAG_MULTIPLIER = 0x0102040810204080L;

    // For each tag, MASKS has the bytes that unpacking moves by 1, 2 and 4 indexes, at their destinations, and the
    // tag's bytes.
    private static final int STEP_COUNT = 3;
    private static final int TAG_BYTES_MASK = STEP_COUNT;
    private static final int MASKS_PER_TAG = STEP_COUNT + 1;
    private static final long[] MASKS = computeMasks();

    private ZeroSuppression() {}

    /** Returns the length of the longest input whose packed form always fits in {@code capacity} bytes. */
    static int getMaxInputLength(int capacity) {
        return (capacity - LENGTH_PREFIX_LENGTH) / MAX_GROUP_LENGTH * Long.BYTES;
    }

    /** Returns the offset behind the packed form. Up to 8 bytes from there on are overwritten too. */
    static int packBytes(DirectBuffer source, int offset, int length, MutableDirectBuffer target, int targetOffset) {
        target.putInt(targetOffset, length, LITTLE_ENDIAN);
        int groupOffset = targetOffset + LENGTH_PREFIX_LENGTH;
        int wholeLength = length & -Long.BYTES;
        for (int index = 0; index < wholeLength; index += Long.BYTES) {
            groupOffset = putGroup(source.getLong(offset + index, LITTLE_ENDIAN), target, groupOffset);
        }
        long lastWord = 0;
        for (int index = length - 1; index >= wholeLength; index--) {
            lastWord = lastWord << Byte.SIZE | Byte.toUnsignedLong(source.getByte(offset + index));
        }
        return wholeLength == length ? groupOffset : putGroup(lastWord, target, groupOffset);
    }

    static int getUnpackedLength(DirectBuffer source, int offset) {
        return source.getInt(offset, LITTLE_ENDIAN);
    }

    /**
     * Writes whole words to the start of {@code target}. At least 4 bytes of {@code source} must precede {@code offset}, because
     * a group is read as the word that ends with it.
     */
    static void unpackBytes(DirectBuffer source, int offset, int endOffset, MutableDirectBuffer target) {
        int length = getUnpackedLength(source, offset);
        int groupOffset = offset + LENGTH_PREFIX_LENGTH;
        for (int index = 0; index < length; index += Long.BYTES) {
            int tag = Byte.toUnsignedInt(source.getByte(groupOffset));
            int byteCount = Integer.bitCount(tag);
            groupOffset += 1 + byteCount;
            long word = source.getLong(groupOffset - Long.BYTES, LITTLE_ENDIAN) >>> (Long.SIZE - Byte.SIZE * byteCount);
            int masks = tag * MASKS_PER_TAG;
            word ^= (word ^ word << 32) & MASKS[masks + 2];
            word ^= (word ^ word << 16) & MASKS[masks + 1];
            word ^= (word ^ word << 8) & MASKS[masks];
            target.putLong(index, word & MASKS[masks + TAG_BYTES_MASK], LITTLE_ENDIAN);
        }
        Invariant.check(groupOffset == endOffset, "the packed records end with the entry", groupOffset, endOffset);
    }

    private static int putGroup(long word, MutableDirectBuffer target, int offset) {
        long nonZeroFlags = (((word & LOW_BITS) + LOW_BITS) | word) & ~LOW_BITS;
        int tag = (int) (((nonZeroFlags >>> 7) * TAG_MULTIPLIER) >>> 56);
        int masks = tag * MASKS_PER_TAG;
        long packed = moveBytesDown(word, MASKS[masks], 8);
        packed = moveBytesDown(packed, MASKS[masks + 1], 16);
        packed = moveBytesDown(packed, MASKS[masks + 2], 32);
        target.putByte(offset, (byte) tag);
        target.putLong(offset + 1, packed, LITTLE_ENDIAN);
        return offset + 1 + Integer.bitCount(tag);
    }

    private static long moveBytesDown(long word, long mask, int bitCount) {
        return (word & ~mask) | (word & mask) >>> bitCount;
    }

    private static long[] computeMasks() {
        long[] masks = new long[MASKS_PER_TAG << Byte.SIZE];
        for (int tag = 0; tag < 1 << Byte.SIZE; tag++) {
            for (int bits = tag; bits != 0; bits &= bits - 1) {
                int index = Integer.numberOfTrailingZeros(bits);
                int precedingZeroCount = index - Integer.bitCount(tag ^ bits);
                masks[tag * MASKS_PER_TAG + TAG_BYTES_MASK] |= 0xffL << (Byte.SIZE * index);
                for (int step = 0; step < STEP_COUNT; step++) {
                    if ((precedingZeroCount & 1 << step) != 0) {
                        masks[tag * MASKS_PER_TAG + step] |= 0xffL << (Byte.SIZE * index);
                        index -= 1 << step;
                    }
                }
            }
        }
        return masks;
    }
}
