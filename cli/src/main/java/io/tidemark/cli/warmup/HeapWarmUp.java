package io.tidemark.cli.warmup;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;

/** Prepares the heap for trading, once a node has built its opening state. The figures are in {@code journal/memory.md}. */
public final class HeapWarmUp {
    /** With its header, such an array fills one region of G1. */
    private static final int BLOCK_BYTES = (2 << 20) - 64;

    private static final long MIN_FREE_BYTES = 128 << 20;

    private HeapWarmUp() {}

    /** Moves the opening state to the old generation, so that no collection copies it while orders wait. */
    public static void prepareHeap() {
        System.gc();
        HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (Boolean.parseBoolean(vm.getVMOption("UseG1GC").getValue())) {
            touchFreePages();
            System.gc();
        }
    }

    /**
     * Grows the heap to twice the state, and touches it. On a virtual machine, the first touch of a page would stall a loop or a
     * collection for milliseconds. {@code -XX:+AlwaysPreTouch} would also touch each later expansion, inside a pause.
     */
    private static void touchFreePages() {
        Runtime runtime = Runtime.getRuntime();
        long usedBytes = runtime.totalMemory() - runtime.freeMemory();
        long byteCount = Math.min(Math.max(usedBytes, MIN_FREE_BYTES), (runtime.maxMemory() - usedBytes) * 3 / 4);
        // The list keeps every block alive, so that each gets pages of its own.
        var unused = LongStream.range(0, byteCount / BLOCK_BYTES)
                .parallel()
                .mapToObj(index -> new byte[BLOCK_BYTES])
                .toList();
    }
}
