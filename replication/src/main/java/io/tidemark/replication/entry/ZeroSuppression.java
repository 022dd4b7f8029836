package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Omits zero bytes ({@code journal/entry-packing.md}). Each word of the input becomes a <em>group</em>: a tag whose bit {@code i} is
 * set if byte {@code i} is not zero, followed by those bytes. A group takes three masked shifts and no branch.
 */
final class ZeroSuppression {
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

    /** Returns the offset behind the packed form. Up to 8 bytes from there on are overwritten too. */
    static int packBytes(DirectBuffer source, int offset, int length, MutableDirectBuffer target, int targetOffset) {
        int groupOffset = targetOffset;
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

    /** Writes {@code length} bytes to {@code target}, as whole words. Returns the offset behind their groups. */
    static int unpackBytes(DirectBuffer source, int offset, MutableDirectBuffer target, int targetOffset, int length) {
        int endOffset = offset;
        for (int index = 0; index < length; index += Long.BYTES) {
            int tag = getTag(source, endOffset);
            endOffset += getGroupLength(tag);
            target.putLong(targetOffset + index, getWord(tag, source, endOffset), LITTLE_ENDIAN);
        }
        return endOffset;
    }

    static int getTag(DirectBuffer source, int groupOffset) {
        return Byte.toUnsignedInt(source.getByte(groupOffset));
    }

    static int getGroupLength(int tag) {
        return 1 + Integer.bitCount(tag);
    }

    /** Unpacks the group that ends at {@code endOffset}, which must be at least 8, because it is read as one word. */
    static long getWord(int tag, DirectBuffer source, int endOffset) {
        long word = source.getLong(endOffset - Long.BYTES, LITTLE_ENDIAN)
                >>> (Long.SIZE - Byte.SIZE * Integer.bitCount(tag));
        int masks = tag * MASKS_PER_TAG;
        word ^= (word ^ word << 32) & MASKS[masks + 2];
        word ^= (word ^ word << 16) & MASKS[masks + 1];
        word ^= (word ^ word << 8) & MASKS[masks];
        return word & MASKS[masks + TAG_BYTES_MASK];
    }

    /** Returns the offset behind the group. */
    static int putGroup(long word, MutableDirectBuffer target, int offset) {
        long nonZeroFlags = (((word & LOW_BITS) + LOW_BITS) | word) & ~LOW_BITS;
        int tag = (int) (((nonZeroFlags >>> 7) * TAG_MULTIPLIER) >>> 56);
        int masks = tag * MASKS_PER_TAG;
        long packed = moveBytesDown(word, MASKS[masks], 8);
        packed = moveBytesDown(packed, MASKS[masks + 1], 16);
        packed = moveBytesDown(packed, MASKS[masks + 2], 32);
        target.putByte(offset, (byte) tag);
        target.putLong(offset + 1, packed, LITTLE_ENDIAN);
        return offset + getGroupLength(tag);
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
