package io.tidemark.replication.log.raft.state;

/**
 * Detects that the active log outgrows its budget because no snapshot arrives, so that this replica saves its own. It counts rounds of
 * the {@link PeerMonitor}.
 */
public final class SnapshotDeadline {
    /** 2 s, because a small budget fills faster than a healthy peer saves a snapshot. */
    private static final int GRACE_ROUND_COUNT = 40;

    private final RaftContext context;
    private long snapshotIndex;
    private long excessRoundCount;

    SnapshotDeadline(RaftContext context) {
        this.context = context;
    }

    public void endRound() {
        long budgetBytes = context.getActiveLogBytes();
        boolean hasExcess = snapshotIndex == context.getSnapshotIndex()
                && context.log.countBytesAfter(snapshotIndex) - budgetBytes > budgetBytes / 2;
        excessRoundCount = hasExcess ? excessRoundCount + 1 : 0;
        snapshotIndex = context.getSnapshotIndex();
    }

    boolean isExpired() {
        return excessRoundCount >= GRACE_ROUND_COUNT && snapshotIndex == context.getSnapshotIndex();
    }
}
