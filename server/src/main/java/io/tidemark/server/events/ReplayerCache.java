package io.tidemark.server.events;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Bounds the copies of their state with which the gateways of a process regenerate events. They take turns. Thread-safe. */
public final class ReplayerCache<T> {
    private final int maxCount;
    private final Semaphore permits;

    /** Least recently used first. */
    private final Map<Object, T> idleReplayers = new LinkedHashMap<>();

    private int busyCount;

    public ReplayerCache(int maxCount) {
        this.maxCount = maxCount;
        permits = new Semaphore(maxCount, /* fair= */ true);
    }

    public int getMaxCount() {
        return maxCount;
    }

    /** Blocks until {@code owner} may hold a replayer, and returns its previous one unless that was evicted. */
    @Nullable
    T acquireReplayer(Object owner) {
        permits.acquireUninterruptibly();
        synchronized (this) {
            T replayer = idleReplayers.remove(owner);
            if (++busyCount + idleReplayers.size() > maxCount) {
                idleReplayers.remove(idleReplayers.keySet().iterator().next());
            }
            return replayer;
        }
    }

    /** Must follow each {@link #acquireReplayer}. */
    synchronized void releaseReplayer(Object owner, @Nullable T replayer) {
        if (replayer != null) {
            idleReplayers.put(owner, replayer);
        }
        busyCount--;
        permits.release();
    }

    synchronized void removeReplayer(Object owner) {
        idleReplayers.remove(owner);
    }
}
