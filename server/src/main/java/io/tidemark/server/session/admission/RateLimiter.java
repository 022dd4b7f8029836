package io.tidemark.server.session.admission;

import java.util.concurrent.TimeUnit;

/** A token bucket that holds 100 ms of its rate. A charge may overdraw it, and then delays the next one. */
public final class RateLimiter {
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long unitsPerSecond;
    private long availableTimeNs = Long.MIN_VALUE;

    public RateLimiter(long unitsPerSecond) {
        this.unitsPerSecond = unitsPerSecond;
    }

    public boolean isAvailable(long nowNs) {
        return nowNs >= availableTimeNs;
    }

    /** Returns the time at which an overdrawn bucket is available again, or {@link Long#MAX_VALUE} if it is now. */
    public long getDeadlineNs(long nowNs) {
        return isAvailable(nowNs) ? Long.MAX_VALUE : availableTimeNs;
    }

    public void charge(long unitCount, long nowNs) {
        availableTimeNs =
                Math.max(availableTimeNs, nowNs - BURST_NS) + TimeUnit.SECONDS.toNanos(unitCount) / unitsPerSecond;
    }
}
