package io.tidemark.server.connection;

import io.tidemark.server.session.admission.RateLimiter;
import java.util.concurrent.TimeUnit;

/**
 * Limits one member's queries, over all its connections, to one at a time and to 2% of the event loop. A count would not
 * do, because the cost of a query grows with the member's orders. Any user's reads of the archive are counted separately.
 */
public final class QueryBudget {
    private static final int LOOP_MICROS_PER_SECOND = 20_000;

    /** A longer query has probably met a pause of the process. The debt also blocks the requests behind the member's next query. */
    private static final long MAX_CHARGE_MICROS = 10_000;

    private final RateLimiter loopTime = new RateLimiter(LOOP_MICROS_PER_SECOND);
    private boolean isQueryRunning;
    private int archiveReadCount;

    boolean canStartQuery(long nowNs) {
        return !isQueryRunning && loopTime.isAvailable(nowNs);
    }

    void startQuery() {
        isQueryRunning = true;
    }

    public void chargeLoopTime(long startNs, long endNs) {
        loopTime.charge(Math.min(MAX_CHARGE_MICROS, TimeUnit.NANOSECONDS.toMicros(endNs - startNs)), endNs);
    }

    void finishQuery() {
        isQueryRunning = false;
    }

    boolean tryStartArchiveRead(int maxReadCount) {
        boolean hasRoom = archiveReadCount < maxReadCount;
        archiveReadCount += hasRoom ? 1 : 0;
        return hasRoom;
    }

    void finishArchiveRead() {
        archiveReadCount--;
    }

    long getDeadlineNs(long nowNs) {
        return loopTime.getDeadlineNs(nowNs);
    }
}
