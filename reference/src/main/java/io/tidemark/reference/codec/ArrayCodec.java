package io.tidemark.reference.codec;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Length-prefixed primitive arrays, converted in bulk so that a JVM that has just started reads them quickly. */
public final class ArrayCodec {
    private static final int CHUNK_LENGTH = 8192;

    private ArrayCodec() {}

    public static int readLength(DataInput input, int maxLength) throws IOException {
        int length = input.readInt();
        if (length < 0 || length > maxLength) {
            throw new IOException("stored length " + length + " is not between 0 and " + maxLength);
        }
        return length;
    }

    public static void writeInts(DataOutput output, int[] values, int length) throws IOException {
        output.writeInt(length);
        ByteBuffer chunk = ByteBuffer.allocate(Math.min(length, CHUNK_LENGTH) * Integer.BYTES);
        for (int start = 0; start < length; start += CHUNK_LENGTH) {
            int count = Math.min(CHUNK_LENGTH, length - start);
            chunk.asIntBuffer().put(values, start, count);
            output.write(chunk.array(), 0, count * Integer.BYTES);
        }
    }

    public static int[] readInts(DataInput input, int maxLength) throws IOException {
        int[] values = new int[readLength(input, maxLength)];
        ByteBuffer chunk = ByteBuffer.allocate(Math.min(values.length, CHUNK_LENGTH) * Integer.BYTES);
        for (int start = 0; start < values.length; start += CHUNK_LENGTH) {
            int count = Math.min(CHUNK_LENGTH, values.length - start);
            input.readFully(chunk.array(), 0, count * Integer.BYTES);
            chunk.asIntBuffer().get(values, start, count);
        }
        return values;
    }

    public static void writeLongs(DataOutput output, long[] values, int length) throws IOException {
        output.writeInt(length);
        ByteBuffer chunk = ByteBuffer.allocate(Math.min(length, CHUNK_LENGTH) * Long.BYTES);
        for (int start = 0; start < length; start += CHUNK_LENGTH) {
            int count = Math.min(CHUNK_LENGTH, length - start);
            chunk.asLongBuffer().put(values, start, count);
            output.write(chunk.array(), 0, count * Long.BYTES);
        }
    }

    public static long[] readLongs(DataInput input, int maxLength) throws IOException {
        long[] values = new long[readLength(input, maxLength)];
        ByteBuffer chunk = ByteBuffer.allocate(Math.min(values.length, CHUNK_LENGTH) * Long.BYTES);
        for (int start = 0; start < values.length; start += CHUNK_LENGTH) {
            int count = Math.min(CHUNK_LENGTH, values.length - start);
            input.readFully(chunk.array(), 0, count * Long.BYTES);
            chunk.asLongBuffer().get(values, start, count);
        }
        return values;
    }
}
