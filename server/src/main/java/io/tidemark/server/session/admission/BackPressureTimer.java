package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells an overload from a stall or a burst by how long one user is held back without catching up. The user's backlog is in its
 * sockets and its client, where the node cannot measure it.
 */
final class BackPressureTimer {
    private static final long MAX_DURATION_NS = MILLISECONDS.toNanos(300);

    /** The user has caught up if it has not been held back for this long. */
    private static final long CATCH_UP_TIMEOUT_NS = MILLISECONDS.toNanos(100);

    /** The same in an overload, where a new start of the timer would delay cancels. */
    private static final long OVERLOAD_TIMEOUT_NS = MILLISECONDS.toNanos(2_000);

    private static final long NONE = Long.MAX_VALUE;

    private final long maxBurstCount;
    private long startNs = NONE;
    private long startAdmittedCount;
    private long releaseNs = NONE;
    private boolean isOverloaded;

    /** There is no overload until the gateway has admitted {@code maxBurstCount} requests during or just before the back pressure. */
    BackPressureTimer(long maxBurstCount) {
        this.maxBurstCount = maxBurstCount;
    }

    /** Notes a command for which there is no capacity. That starts an overload only if {@code canStart}. */
    void recordCongestion(long admittedCount, long recentAdmittedCount, boolean canStart, long nowNs) {
        if (startNs == NONE || hasCaughtUp(nowNs)) {
            startNs = nowNs;
            startAdmittedCount = admittedCount - recentAdmittedCount;
            isOverloaded = false;
        }
        releaseNs = NONE;
        isOverloaded |=
                canStart && nowNs - startNs >= MAX_DURATION_NS && admittedCount - startAdmittedCount >= maxBurstCount;
    }

    /** Returns for how long the user has been held back without catching up. */
    long getDurationNs(long nowNs) {
        return startNs == NONE || hasCaughtUp(nowNs) ? 0 : nowNs - startNs;
    }

    /** Becomes false a second after the last congestion. For another second, any congestion makes it true again. */
    boolean isOverloaded(long nowNs) {
        return isOverloaded && (releaseNs == NONE || nowNs - releaseNs < OVERLOAD_TIMEOUT_NS / 2);
    }

    /** Continues the overload of the previous leader. */
    void startOverload(long nowNs) {
        startNs = nowNs;
        releaseNs = nowNs;
        isOverloaded = true;
    }

    /** Notes that a command no longer waits. */
    void recordRelease(long nowNs) {
        releaseNs = Math.min(releaseNs, nowNs);
    }

    /** Notes that all submitted requests of the user are applied. */
    void recordIdle() {
        if (releaseNs != NONE && !isOverloaded) {
            startNs = NONE;
        }
    }

    private boolean hasCaughtUp(long nowNs) {
        return releaseNs != NONE && nowNs - releaseNs >= (isOverloaded ? OVERLOAD_TIMEOUT_NS : CATCH_UP_TIMEOUT_NS);
    }
}
