package io.tidemark.workload.tape;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An append-only list of longs for tables with hundreds of millions of rows. It grows in chunks, so it never copies itself.
 * A full chunk stores offsets from its minimum, in as few bytes as the largest of them needs.
 */
final class LongColumn {
    private static final int CHUNK_BITS = 13;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;
    private static final int INDEX_MASK = CHUNK_LENGTH - 1;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    @SuppressWarnings("ArrayRecordComponent") // A chunk is never compared.
    private record Chunk(long minimum, int width, long mask, byte[] offsets) {}

    private final long[] lastValues = new long[CHUNK_LENGTH];
    private Chunk[] chunks = new Chunk[1];
    private int size;

    int size() {
        return size;
    }

    long get(int index) {
        if (index >= (size & ~INDEX_MASK)) {
            return lastValues[index & INDEX_MASK];
        }
        Chunk chunk = chunks[index >> CHUNK_BITS];
        return chunk.minimum + ((long) LONGS.get(chunk.offsets, (index & INDEX_MASK) * chunk.width) & chunk.mask);
    }

    void add(long value) {
        lastValues[size & INDEX_MASK] = value;
        size = Math.incrementExact(size);
        if ((size & INDEX_MASK) == 0) {
            int chunkIndex = (size >> CHUNK_BITS) - 1;
            if (chunkIndex == chunks.length) {
                chunks = Arrays.copyOf(chunks, 2 * chunkIndex);
            }
            chunks[chunkIndex] = packValues(lastValues);
        }
    }

    private static Chunk packValues(long[] values) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (long value : values) {
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        // The offsets are unsigned, so the difference may wrap.
        int width = Long.BYTES - Long.numberOfLeadingZeros((maximum - minimum) | 1) / Byte.SIZE;
        byte[] offsets = new byte[values.length * width + Long.BYTES];
        for (int index = 0; index < values.length; index++) {
            LONGS.set(offsets, index * width, values[index] - minimum);
        }
        return new Chunk(minimum, width, -1L >>> (Long.SIZE - width * Byte.SIZE), offsets);
    }
}
