package io.tidemark.server.budget;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tells whether the heap has room for a copy of a gateway now. {@link MemoryBudget} knows only the opening positions, so this takes a
 * gateway's share of the used heap as the size. Thread-safe.
 */
public final class ReplayerHeapCheck implements BooleanSupplier {
    private static final long MIN_COLLECTION_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

    private final long gatewayCount;
    private long nextCollectionNs = System.nanoTime();
    private long liveBytes;

    ReplayerHeapCheck(long gatewayCount) {
        this.gatewayCount = Math.max(1, gatewayCount);
    }

    @Override
    public synchronized boolean getAsBoolean() {
        if (hasRoom(readOldGenerationBytes())) {
            return true;
        }
        // The old generation may hold garbage. Loading the copy would cause this full collection too.
        if (System.nanoTime() - nextCollectionNs >= 0) {
            ManagementFactory.getMemoryMXBean().gc();
            liveBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
            nextCollectionNs = System.nanoTime() + MIN_COLLECTION_INTERVAL_NS;
        }
        return hasRoom(liveBytes);
    }

    private boolean hasRoom(long usedBytes) {
        return usedBytes + usedBytes / gatewayCount < Runtime.getRuntime().maxMemory();
    }

    private static long readOldGenerationBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
    }
}
