package io.tidemark.server.session.admission;

import io.tidemark.replication.log.Outage;
import java.util.concurrent.TimeUnit;

/**
 * Limits a user's requests in flight after a failover. In one entry, its whole backlog would freeze margin before any of the
 * backlog's cancels has released some, and so exhaust the slice. {@code journal/failover.md} explains the constants.
 */
public final class SlowStart {

    private static final long DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int INITIAL_WINDOW = 256;
    private static final int GROWTH_DIVISOR = 16;

    private SlowStart() {}

    public static boolean isActive(Outage outage, long nowNs) {
        return nowNs < outage.endNs() + DURATION_NS && outage.getDurationNs() > Outage.MIN_DURATION_NS;
    }

    /** Returns the limit once the new leader has applied {@code appliedCount} requests of the user. */
    public static long computeWindow(long appliedCount) {
        return INITIAL_WINDOW + appliedCount / GROWTH_DIVISOR;
    }
}
