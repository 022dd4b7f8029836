package io.tidemark.replication.log.raft.state;

/**
 * Measures how long a committed entry waits until this replica applies it, whatever the cause. It times one entry at a time, in
 * rounds of the {@link PeerMonitor}, so that a pause of the process is no lag.
 */
public final class ApplyLag {
    /** 0.5 s, which is twice the lag of a healthy standby. */
    private static final int DELAYED_ROUND_COUNT = 10;

    /** 2 s. */
    private static final int LAGGING_ROUND_COUNT = 40;

    private long groupCommitIndex;
    private long timedIndex;
    private long roundCount;
    private long previousRoundCount;

    /** Notes that the group has committed {@code index}, which this replica may not have received yet. */
    public void recordCommit(long index) {
        groupCommitIndex = Math.max(groupCommitIndex, index);
    }

    public void recordApply(long appliedIndex) {
        if (appliedIndex >= timedIndex) {
            previousRoundCount = appliedIndex >= groupCommitIndex ? 0 : roundCount;
            roundCount = 0;
            timedIndex = groupCommitIndex;
        }
    }

    public void endRound() {
        roundCount++;
    }

    /** Returns whether the lag is too long for this replica to take the leadership. */
    boolean isDelayed() {
        return Math.max(roundCount, previousRoundCount) >= DELAYED_ROUND_COUNT;
    }

    /** Returns whether the lag is too long for this replica to be ready, or to keep the leadership. */
    public boolean isLagging() {
        return Math.max(roundCount, previousRoundCount) >= LAGGING_ROUND_COUNT;
    }
}
