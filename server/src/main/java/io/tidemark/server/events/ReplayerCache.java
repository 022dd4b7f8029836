package io.tidemark.server.events;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Bounds the copies of their state with which the gateways of a process regenerate events. They take turns. Thread-safe. */
public final class ReplayerCache<T> {
    /** A new replayer starts at a snapshot, which can take as long as many chunks. */
    public static final Duration DEFAULT_MIN_TURN = Duration.ofSeconds(1);

    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final int maxCount;
    private final long minTurnNs;
    private final BooleanSupplier heapCheck;
    private final Semaphore permits;

    /** Least recently used first. */
    private final Map<Object, T> idleReplayers = new LinkedHashMap<>();

    /** When each owner first released the replayer that it has now. */
    private final Map<Object, Long> turnStartTimesNs = new HashMap<>();

    private int busyCount;

    /** No replayer is evicted within {@code minTurn} of its first release. */
    public ReplayerCache(int maxCount, Duration minTurn, BooleanSupplier heapCheck) {
        this.heapCheck = heapCheck;
        this.maxCount = maxCount;
        minTurnNs = minTurn.toNanos();
        permits = new Semaphore(maxCount, /* fair= */ true);
    }

    /** Returns whether the budget has a replayer at all, and the heap has room for one now. */
    public boolean canOpenReplayer() {
        return maxCount > 0 && heapCheck.getAsBoolean();
    }

    /** Blocks until {@code owner} may hold a replayer, and returns its previous one unless that was evicted. */
    @Nullable
    T acquireReplayer(Object owner) {
        while (true) {
            permits.acquireUninterruptibly();
            synchronized (this) {
                T replayer = idleReplayers.remove(owner);
                if (busyCount + idleReplayers.size() < maxCount || tryEvictReplayer()) {
                    busyCount++;
                    return replayer;
                }
            }
            permits.release();
            LockSupport.parkNanos(RETRY_INTERVAL_NS);
        }
    }

    /** Must follow each {@link #acquireReplayer}. */
    synchronized void releaseReplayer(Object owner, @Nullable T replayer) {
        if (replayer == null) {
            turnStartTimesNs.remove(owner);
        } else {
            idleReplayers.put(owner, replayer);
            turnStartTimesNs.putIfAbsent(owner, System.nanoTime());
        }
        busyCount--;
        permits.release();
    }

    synchronized void removeReplayer(Object owner) {
        idleReplayers.remove(owner);
        turnStartTimesNs.remove(owner);
    }

    private boolean tryEvictReplayer() {
        long nowNs = System.nanoTime();
        Optional<Object> evictedOwner = idleReplayers.keySet().stream()
                .filter(owner -> nowNs - turnStartTimesNs.getOrDefault(owner, nowNs) >= minTurnNs)
                .findFirst();
        evictedOwner.ifPresent(this::removeReplayer);
        return evictedOwner.isPresent();
    }
}
