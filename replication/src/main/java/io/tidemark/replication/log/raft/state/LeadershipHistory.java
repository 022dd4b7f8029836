package io.tidemark.replication.log.raft.state;

import java.util.concurrent.TimeUnit;

/**
 * For how long this process declines the leadership after giving it up. A replica that was slow as a leader may look fast as a
 * follower, which has less work, so that period grows each time the delay recurs. An election ignores it.
 */
public final class LeadershipHistory {
    private static final long MIN_BACKOFF_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int BACKOFF_FACTOR = 4;

    /** Also the time that an operator has to stop or service the host. */
    private static final long MAX_BACKOFF_NS = TimeUnit.MINUTES.toNanos(5);

    /** A delay that appears this soon after a backoff is a recurrence. The return of the leadership takes half of it. */
    private static final long RECURRENCE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(20);

    private boolean isBusy;
    private long slowHandoverNs = Long.MIN_VALUE;
    private long backoffNs;
    private long backoffEndNs = Long.MIN_VALUE;

    /** Ignores the repetitions of a handover that has not succeeded. */
    public void recordSlowHandover(long nowNs) {
        slowHandoverNs = nowNs;
        if (nowNs >= backoffEndNs) {
            boolean isRecurrence = nowNs < backoffEndNs + RECURRENCE_INTERVAL_NS;
            startBackoff(isRecurrence ? BACKOFF_FACTOR * backoffNs : MIN_BACKOFF_NS, nowNs);
        }
    }

    public boolean hasRecentSlowHandover(long nowNs) {
        return nowNs < slowHandoverNs + MAX_BACKOFF_NS;
    }

    public void recordRequestedHandover(long nowNs) {
        startBackoff(MAX_BACKOFF_NS, nowNs);
    }

    boolean declinesLeadership(long nowNs) {
        return isBusy || nowNs < backoffEndNs;
    }

    public void setBusy(boolean isBusy) {
        this.isBusy = isBusy;
    }

    /** Returns whether this replica declines because its event loop leads too much other traffic. */
    public boolean isBusy() {
        return isBusy;
    }

    private void startBackoff(long durationNs, long nowNs) {
        backoffNs = Math.min(MAX_BACKOFF_NS, durationNs);
        backoffEndNs = nowNs + backoffNs;
    }
}
