package io.tidemark.cli.warmup;

import io.tidemark.server.budget.MemoryBudget;
import java.util.stream.LongStream;

/** Prepares the heap for trading, once a node has built its opening state. The figures are in {@code journal/memory.md}. */
public final class HeapWarmUp {
    private static final int BLOCK_BYTES = 1 << 20;

    private HeapWarmUp() {}

    /** Moves the opening state to the old generation, so that no collection copies it while orders wait. */
    public static void prepareHeap(boolean isShared) {
        System.gc();
        if (isShared) {
            touchFreePages();
            System.gc();
        }
    }

    /**
     * Fills the young generation, whose collection then touches the next pages of the old one. On a virtual machine, the first touch
     * of a page would stall a loop for milliseconds. {@code -XX:+AlwaysPreTouch} would occupy the whole heap.
     */
    private static void touchFreePages() {
        Runtime runtime = Runtime.getRuntime();
        long oldBytes = MemoryBudget.readOldGenerationLimit();
        long usedBytes = runtime.totalMemory() - runtime.freeMemory();
        long byteCount = Math.min(runtime.maxMemory() - oldBytes, oldBytes - usedBytes);
        // The list keeps every block alive, so that the collection copies them.
        var unused = LongStream.range(0, byteCount / BLOCK_BYTES)
                .parallel()
                .mapToObj(index -> new byte[BLOCK_BYTES])
                .toList();
    }
}
