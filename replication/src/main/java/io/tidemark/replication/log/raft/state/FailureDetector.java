package io.tidemark.replication.log.raft.state;

/**
 * A timeout that counts only time during which this process was running. It checks once per heartbeat interval. A check that
 * runs late does not count, and extends the timeout: whatever paused or starved this replica may still hold up its peer.
 */
public final class FailureDetector {
    /** The first check comes after two intervals, so that regular heartbeats cause no timer wake-ups. */
    private static final int FIRST_CHECK_INTERVALS = 2;

    private final long intervalNs;
    private final long timeoutNs;
    private final DelayHistory delays;
    private long lateContactNs;
    private long nextCheckNs;

    /** The rest of the timeout after the next check. */
    private long remainingNs;

    private boolean isExpired;

    public FailureDetector(RaftContext context, long timeoutNs, long nowNs) {
        intervalNs = context.heartbeatIntervalNs;
        delays = context.delays;
        this.timeoutNs = timeoutNs;
        lateContactNs = nowNs;
        recordContact(nowNs);
    }

    public void recordContact(long nowNs) {
        delays.recordLateness(nowNs - lateContactNs, nowNs);
        lateContactNs = nowNs + FIRST_CHECK_INTERVALS * intervalNs;
        nextCheckNs = lateContactNs;
        remainingNs = timeoutNs + delays.getExtensionNs() - FIRST_CHECK_INTERVALS * intervalNs;
        isExpired = false;
    }

    public void recordFailure() {
        isExpired = true;
    }

    /** Runs a check if one is due, and returns the time of the next. */
    public long poll(long nowNs) {
        if (!isExpired && nowNs >= nextCheckNs) {
            if (nowNs - nextCheckNs >= intervalNs) {
                remainingNs += delays.recordLateness(nowNs - nextCheckNs, nowNs);
                nextCheckNs = nowNs + intervalNs;
            } else {
                isExpired = remainingNs <= 0;
                nextCheckNs += Math.min(intervalNs, remainingNs);
                remainingNs -= intervalNs;
            }
        }
        return isExpired ? Long.MAX_VALUE : nextCheckNs;
    }

    public boolean isExpired() {
        return isExpired;
    }
}
