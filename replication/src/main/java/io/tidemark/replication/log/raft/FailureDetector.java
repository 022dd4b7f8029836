package io.tidemark.replication.log.raft;

/**
 * A timeout that counts only time during which this process was running. It checks once per heartbeat interval, and a
 * check that runs late does not count: a replica that was itself paused or starved of CPU has no evidence against its peer.
 */
final class FailureDetector {
    /** The first check comes after two intervals, so that regular heartbeats cause no timer wake-ups. */
    private static final int FIRST_CHECK_INTERVALS = 2;

    private final long intervalNs;
    private final DelayHistory delays;
    private long firstCheckNs = Long.MAX_VALUE;
    private long nextCheckNs;
    private int remainingCheckCount;

    FailureDetector(long heartbeatIntervalNs, DelayHistory delays, long nowNs) {
        intervalNs = heartbeatIntervalNs;
        this.delays = delays;
        recordContact(nowNs);
    }

    void recordContact(long nowNs) {
        int timeoutIntervalCount =
                RaftContext.HEARTBEATS_PER_TIMEOUT + delays.recordContact(nowNs > firstCheckNs, nowNs);
        firstCheckNs = nowNs + FIRST_CHECK_INTERVALS * intervalNs;
        nextCheckNs = firstCheckNs;
        remainingCheckCount = timeoutIntervalCount - FIRST_CHECK_INTERVALS + 1;
    }

    void recordFailure() {
        remainingCheckCount = 0;
    }

    /** Runs a check if one is due, and returns the time of the next. */
    long poll(long nowNs) {
        if (!isExpired() && nowNs >= nextCheckNs) {
            if (nowNs - nextCheckNs < intervalNs) {
                remainingCheckCount--;
                nextCheckNs += intervalNs;
            } else {
                nextCheckNs = nowNs + intervalNs;
            }
        }
        return isExpired() ? Long.MAX_VALUE : nextCheckNs;
    }

    boolean isExpired() {
        return remainingCheckCount == 0;
    }
}
