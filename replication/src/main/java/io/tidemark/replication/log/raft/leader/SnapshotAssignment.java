package io.tidemark.replication.log.raft.leader;

import static io.tidemark.replication.log.LogConfig.NO_REPLICA;

import io.tidemark.replication.log.raft.state.RaftContext;
import java.util.concurrent.TimeUnit;

/** A leader's choice of the one follower that saves the next snapshot, so that the other stays ready for a failover. Lives for one term. */
final class SnapshotAssignment {
    /** A follower loses its assignment once this time has passed, and the log has grown by a quarter of its active size. */
    private static final long MIN_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private final RaftContext context;
    private final Pipeline pipeline;

    /** Groups with equal load must not all write their snapshots at the same time. */
    private final double intervalFactor;

    private int follower = NO_REPLICA;
    private long startIndex;
    private long startNs;

    SnapshotAssignment(RaftContext context, Pipeline pipeline) {
        this.context = context;
        this.pipeline = pipeline;
        long meanIntervalBytes = getMeanIntervalBytes();
        intervalFactor = 0.5 + (double) context.random.nextLong(meanIntervalBytes) / meanIntervalBytes;
    }

    /** Returns the assigned follower, or {@code NO_REPLICA} if no snapshot is due. */
    int getFollower() {
        return follower;
    }

    void updateAssignment(long nowNs) {
        if (context.log.countBytesAfter(context.getSnapshotIndex()) < getThresholdBytes(nowNs)) {
            follower = NO_REPLICA;
        } else if (follower == NO_REPLICA || !pipeline.getStream(follower).isHealthy(nowNs)) {
            ReplicationStream standby = pipeline.getStandby();
            boolean prefersStandby = pipeline.getPrimary().isReadyToLead(nowNs)
                    ? standby.isReadyToLead(nowNs)
                    : standby.isHealthy(nowNs);
            assignFollower((prefersStandby ? standby : pipeline.getPrimary()).getFollower(), nowNs);
        } else if (isExpired(nowNs)
                && pipeline.getStream(context.getThirdReplica(follower)).isReadyToLead(nowNs)) {
            assignFollower(context.getThirdReplica(follower), nowNs);
        }
    }

    private void assignFollower(int newFollower, long nowNs) {
        follower = newFollower;
        startIndex = context.log.getLastIndex();
        startNs = nowNs;
    }

    private boolean isExpired(long nowNs) {
        return nowNs - startNs >= MIN_DURATION_NS
                && context.log.countBytesAfter(startIndex) >= context.getActiveLogBytes() / 4;
    }

    /**
     * A new snapshot allows the log to trim what a follower that is catching up still needs. Under load that follower would
     * restart its transfer for ever, so the snapshot waits for it, up to the size of the active log.
     */
    private long getThresholdBytes(long nowNs) {
        boolean isDeferred = pipeline.getPrimary().isCatchingUp(nowNs)
                || pipeline.getStandby().isCatchingUp(nowNs);
        return isDeferred ? context.getActiveLogBytes() : Math.round(intervalFactor * getMeanIntervalBytes());
    }

    private long getMeanIntervalBytes() {
        return context.config.getSnapshotIntervalBytes(
                context.snapshots.getLatest().fileSize());
    }
}
