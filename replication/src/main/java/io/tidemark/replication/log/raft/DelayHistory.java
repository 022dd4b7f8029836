package io.tidemark.replication.log.raft;

/**
 * Extends the election timeout while contacts with live peers keep arriving late. On an overloaded machine a failover gains
 * nothing, because the successor stalls too. A contact counts the same however late it is, so that one long pause has little
 * effect (journal/failure-detection.md).
 */
final class DelayHistory {
    private static final int INTERVALS_PER_LATE_CONTACT = 2;
    private static final int MAX_EXTRA_INTERVAL_COUNT = 3 * RaftContext.HEARTBEATS_PER_TIMEOUT;
    private static final int HALF_LIFE_INTERVALS = 40;

    private final long halfLifeNs;
    private long nextDecayNs = Long.MIN_VALUE;
    private int extraIntervalCount;

    DelayHistory(long heartbeatIntervalNs) {
        halfLifeNs = HALF_LIFE_INTERVALS * heartbeatIntervalNs;
    }

    /** Records a contact, and returns the number of heartbeat intervals to add to the timeout. */
    int recordContact(boolean isLate, long nowNs) {
        if (nowNs >= nextDecayNs) {
            nextDecayNs = nowNs + halfLifeNs;
            extraIntervalCount /= 2;
        }
        if (isLate) {
            extraIntervalCount = Math.min(extraIntervalCount + INTERVALS_PER_LATE_CONTACT, MAX_EXTRA_INTERVAL_COUNT);
        }
        return extraIntervalCount;
    }
}
