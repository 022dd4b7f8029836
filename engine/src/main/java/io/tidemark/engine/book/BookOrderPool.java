package io.tidemark.engine.book;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The records of orders, by slot, in arrays that hold no references. As linked objects, they paused a busy engine for up
 * to 250 ms in each garbage collection ({@code journal/hot-groups.md}). The pool grows by one small chunk at a time.
 */
public final class BookOrderPool {
    /** Its record exists and holds zeros, so prefetching can follow any link without a branch. */
    public static final int NO_SLOT = 0;

    private static final int CHUNK_BITS = 10;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;
    private static final long BASE_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    private long[][] chunks;
    private int highestUsedSlot = NO_SLOT;

    /** A stack, because the slot that was freed last is the most likely to be in the cache. */
    private int[] freeSlots;

    private int freeSlotCount;

    public BookOrderPool(int initialCapacity) {
        chunks = new long[initialCapacity / CHUNK_LENGTH + 1][];
        Arrays.setAll(chunks, index -> createChunk());
        freeSlots = new int[chunks.length * CHUNK_LENGTH];
    }

    /** Returns the offset of a record from the address of its chunk. The whole record lies within any chunk. */
    static long toOffset(int slot) {
        return BASE_OFFSET + (long) (slot & (CHUNK_LENGTH - 1)) * BookOrder.RECORD_LENGTH;
    }

    long[] getChunk(int slot) {
        return Objects.requireNonNull(chunks[slot >>> CHUNK_BITS]);
    }

    int getHighestUsedSlot() {
        return highestUsedSlot;
    }

    int takeSlot() {
        return freeSlotCount > 0 ? freeSlots[--freeSlotCount] : addSlot();
    }

    void releaseSlot(int slot) {
        if (freeSlotCount == freeSlots.length) {
            freeSlots = Arrays.copyOf(freeSlots, 2 * freeSlotCount);
        }
        freeSlots[freeSlotCount++] = slot;
    }

    /** For prefetching: reads the records that {@code count} new orders will reuse, and returns a meaningless sum. */
    long loadFreeRecords(int count) {
        long sum = 0;
        for (int index = Math.max(0, freeSlotCount - count); index < freeSlotCount; index++) {
            sum += BookOrder.loadFields(this, freeSlots[index]);
        }
        return sum;
    }

    /** The slots decide the order of a scan. */
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(highestUsedSlot);
        output.writeInt(freeSlotCount);
        for (int index = 0; index < freeSlotCount; index++) {
            output.writeInt(freeSlots[index]);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        for (int slotCount = input.readInt(); highestUsedSlot < slotCount; ) {
            addSlot();
        }
        Snapshots.readEach(input, () -> releaseSlot(input.readInt()));
    }

    private int addSlot() {
        int chunkIndex = ++highestUsedSlot >>> CHUNK_BITS;
        if (chunkIndex == chunks.length) {
            chunks = Arrays.copyOf(chunks, 2 * chunkIndex);
        }
        if (chunks[chunkIndex] == null) {
            chunks[chunkIndex] = createChunk();
        }
        return highestUsedSlot;
    }

    private static long[] createChunk() {
        return new long[CHUNK_LENGTH * BookOrder.RECORD_LENGTH / Long.BYTES];
    }
}
