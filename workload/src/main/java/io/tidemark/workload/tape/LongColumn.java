package io.tidemark.workload.tape;

import java.util.Arrays;

/**
 * An append-only list of longs for tables with tens of millions of rows. It grows in chunks, so it never copies itself.
 * A chunk stores 32-bit offsets from its first value, and their high halves only once one of them needs it.
 */
public final class LongColumn {
    private static final int CHUNK_BITS = 14;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;
    private static final int INDEX_MASK = CHUNK_LENGTH - 1;

    private long[] bases = new long[1];
    private int[][] lowHalves = new int[1][];
    private int[][] highHalves = new int[1][];
    private int size;

    public int size() {
        return size;
    }

    public long get(int index) {
        int chunk = index >> CHUNK_BITS;
        int[] high = highHalves[chunk];
        long value = bases[chunk] + lowHalves[chunk][index & INDEX_MASK];
        return high == null ? value : value + ((long) high[index & INDEX_MASK] << Integer.SIZE);
    }

    public void add(long value) {
        int chunk = size >> CHUNK_BITS;
        if ((size & INDEX_MASK) == 0) {
            addChunk(chunk, value);
        }
        long offset = value - bases[chunk];
        int low = (int) offset;
        lowHalves[chunk][size & INDEX_MASK] = low;
        if (offset != low) {
            if (highHalves[chunk] == null) {
                highHalves[chunk] = new int[CHUNK_LENGTH];
            }
            highHalves[chunk][size & INDEX_MASK] = (int) ((offset - low) >> Integer.SIZE);
        }
        size = Math.incrementExact(size);
    }

    private void addChunk(int chunk, long base) {
        if (chunk == bases.length) {
            bases = Arrays.copyOf(bases, 2 * chunk);
            lowHalves = Arrays.copyOf(lowHalves, 2 * chunk);
            highHalves = Arrays.copyOf(highHalves, 2 * chunk);
        }
        bases[chunk] = base;
        lowHalves[chunk] = new int[CHUNK_LENGTH];
    }
}
