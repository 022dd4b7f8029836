package io.tidemark.replication.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * Why this process last gave up the leadership. A replica that was slow as a leader may look fast as a follower, which has less
 * work. It therefore reports its delay as a leader as a <em>penalty</em> for a while, and for longer each time the delay recurs.
 */
final class LeadershipHistory {
    private static final long MIN_PENALTY_DURATION_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_PENALTY_DURATION_NS = TimeUnit.MINUTES.toNanos(10);
    private static final int BACKOFF_FACTOR = 4;

    /** A delay that appears this early in a term is the same as the one that ended the previous term. */
    private static final long RECURRENCE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    /** Time for an operator to stop or service the host. */
    private static final long DECLINE_DURATION_NS = TimeUnit.MINUTES.toNanos(5);

    private long slowTerm;
    private long penaltyNs;
    private long penaltyDurationNs;
    private long penaltyEndNs = Long.MIN_VALUE;
    private long declineEndNs = Long.MIN_VALUE;

    /** Records a handover because of {@code delayNs}, which first appeared {@code healthyDurationNs} into the term. */
    void recordSlowTerm(long term, long delayNs, long healthyDurationNs, long nowNs) {
        if (term != slowTerm) {
            slowTerm = term;
            long backoffNs = healthyDurationNs < RECURRENCE_INTERVAL_NS ? BACKOFF_FACTOR * penaltyDurationNs : 0;
            penaltyDurationNs = Math.max(MIN_PENALTY_DURATION_NS, Math.min(MAX_PENALTY_DURATION_NS, backoffNs));
        }
        penaltyEndNs = nowNs + penaltyDurationNs;
        penaltyNs = delayNs;
    }

    void recordRequestedHandover(long nowNs) {
        declineEndNs = nowNs + DECLINE_DURATION_NS;
    }

    long getPenaltyNs(long nowNs) {
        return nowNs < penaltyEndNs ? penaltyNs : 0;
    }

    /** Returns whether the leadership must not return to this replica merely because it is the preferred one. */
    boolean declinesLeadership(long nowNs) {
        return nowNs < declineEndNs;
    }
}
