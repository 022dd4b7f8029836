package io.tidemark.reference.codec;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Arrays of mostly small non-negative numbers: an element count, a byte count, and each element in unsigned LEB128. */
public final class VarLongCodec {
    private static final int DIGIT_BITS = 7;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
    private static final int MAX_ELEMENT_LENGTH = 10;

    private byte[] bytes = {};

    public void writeLongs(DataOutput output, long[] values, int length) throws IOException {
        reserveBytes(length * MAX_ELEMENT_LENGTH);
        int byteCount = 0;
        for (int index = 0; index < length; index++) {
            long value = values[index];
            for (; (value & ~DIGIT_MASK) != 0; value >>>= DIGIT_BITS) {
                bytes[byteCount++] = (byte) (value | ~DIGIT_MASK);
            }
            bytes[byteCount++] = (byte) value;
        }
        output.writeInt(length);
        output.writeInt(byteCount);
        output.write(bytes, 0, byteCount);
    }

    public long[] readLongs(DataInput input, int maxLength) throws IOException {
        long[] values = new long[ArrayCodec.readLength(input, maxLength)];
        int byteCount = ArrayCodec.readLength(input, values.length * MAX_ELEMENT_LENGTH);
        reserveBytes(byteCount);
        input.readFully(bytes, 0, byteCount);
        int offset = 0;
        for (int index = 0; index < values.length; index++) {
            int shift = 0;
            do {
                values[index] |= (long) (bytes[offset] & DIGIT_MASK) << shift;
                shift += DIGIT_BITS;
            } while (bytes[offset++] < 0);
        }
        return values;
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > bytes.length) {
            bytes = new byte[2 * byteCount];
        }
    }
}
