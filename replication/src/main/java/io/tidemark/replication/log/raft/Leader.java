package io.tidemark.replication.log.raft;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.raft.wire.AppendAcceptedDecoder;
import io.tidemark.replication.log.raft.wire.AppendRejectedDecoder;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.replication.log.store.SegmentStore;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A leader's duties around its {@link Pipeline}: heartbeats, snapshots and the decision to resign. Lives for one term. */
final class Leader {
    private static final int HEARTBEATS_PER_STANDBY_BATCH = 4;
    private static final DirectBuffer EMPTY_PAYLOAD = new UnsafeBuffer(new byte[0]);

    private final RaftContext context;
    private final Recovery recovery;
    private final Applier applier;
    private final SnapshotTransfer snapshotTransfer;
    private final Pipeline pipeline;
    private final FailureDetector quorumDetector;
    private final long snapshotIntervalBytes;
    private int snapshotFollower = LogConfig.NO_REPLICA;
    private long nextHeartbeatNs;
    private long heartbeatCount;
    private long commitRecordIndex;
    private long handoverDeadlineNs = Long.MIN_VALUE;

    Leader(RaftContext context, Recovery recovery, Applier applier, SnapshotTransfer snapshotTransfer, long nowNs) {
        this.context = context;
        this.recovery = recovery;
        this.applier = applier;
        this.snapshotTransfer = snapshotTransfer;
        pipeline = new Pipeline(context, nowNs);
        quorumDetector = new FailureDetector(context.heartbeatIntervalNs, context.delays, nowNs);
        // Groups with equal load must not all write their snapshots at the same time.
        long meanIntervalBytes = context.config.getSnapshotIntervalBytes();
        snapshotIntervalBytes = meanIntervalBytes / 2 + context.random.nextLong(meanIntervalBytes);
        nextHeartbeatNs = nowNs;
    }

    long getNextAppendTimeNs(long nowNs) {
        return Math.max(pipeline.getNextAppendTimeNs(), isDraining(nowNs) ? handoverDeadlineNs : Long.MIN_VALUE);
    }

    long getNetworkCommitTimeNs() {
        return pipeline.getNetworkCommitTimeNs();
    }

    void appendEntry(DirectBuffer payload, int offset, int length, long nowNs) {
        pipeline.appendEntry(payload, offset, length, nowNs);
    }

    /** Stops appending until a follower has the whole log and takes over, or for one election timeout at most. */
    void startHandover(long nowNs) {
        handoverDeadlineNs = nowNs + context.config.electionTimeoutNs();
        nextHeartbeatNs = nowNs;
    }

    /** Returns the follower that can complete a handover now, or {@link LogConfig#NO_REPLICA}. */
    int findSuccessor(long nowNs) {
        if (nowNs >= handoverDeadlineNs || !pipeline.isEmpty()) {
            return LogConfig.NO_REPLICA;
        }
        ReplicationStream stream =
                pipeline.getPrimary().isReadyToLead(nowNs) ? pipeline.getPrimary() : pipeline.getStandby();
        boolean isReady = stream.isReadyToLead(nowNs) && stream.getCountedIndex() == context.log.getLastIndex();
        return isReady ? stream.getFollower() : LogConfig.NO_REPLICA;
    }

    /** Returns whether neither follower has answered for an election timeout. */
    boolean hasLostQuorum() {
        return quorumDetector.isExpired();
    }

    long poll(long nowNs) {
        SegmentStore log = context.log;
        if (log.getSyncedIndex() >= pipeline.getFirstIndex()) {
            recovery.markCaughtUp();
        }
        pipeline.advanceCommitIndex(nowNs);
        if (nowNs >= nextHeartbeatNs) {
            runHeartbeat(nowNs);
        } else if (snapshotFollower != LogConfig.NO_REPLICA) {
            // Ends the assignment as soon as the snapshot has arrived, or the follower would save another.
            assignSnapshot(nowNs);
        }
        long sendNs = pipeline.replicateEntries(snapshotFollower, nowNs);
        return Math.min(sendNs, Math.min(nextHeartbeatNs, quorumDetector.poll(nowNs)));
    }

    void onAccepted(int follower, AppendAcceptedDecoder response, long nowNs) {
        quorumDetector.recordContact(nowNs);
        pipeline.getStream(follower).onAccepted(response, nowNs);
        if (response.snapshotIndex() <= applier.getAppliedIndex()) {
            snapshotTransfer.fetchSnapshot(follower, response.snapshotIndex(), nowNs);
        }
    }

    void onRejected(int follower, AppendRejectedDecoder response, long nowNs) {
        quorumDetector.recordContact(nowNs);
        pipeline.getStream(follower).onRejected(response, nowNs);
    }

    void onConnected(int follower) {
        pipeline.getStream(follower).requestHeartbeat();
    }

    void onDisconnected(int follower) {
        pipeline.getStream(follower).restartStream();
    }

    private boolean isDraining(long nowNs) {
        return nowNs < handoverDeadlineNs
                && (pipeline.getPrimary().isReadyToLead(nowNs)
                        || pipeline.getStandby().isReadyToLead(nowNs));
    }

    private void runHeartbeat(long nowNs) {
        if (context.log.hasCapacity(0)) {
            appendEmptyEntryIfDue(nowNs);
        }
        if (isUnableToServe()) {
            startHandover(nowNs);
        }
        assignSnapshot(nowNs);
        pipeline.getPrimary().requestHeartbeat();
        ReplicationStream standby = pipeline.getStandby();
        if (++heartbeatCount % HEARTBEATS_PER_STANDBY_BATCH == 0
                || !standby.isHealthy(nowNs)
                || nowNs < handoverDeadlineNs) {
            standby.releaseEntries();
        }
        standby.requestHeartbeat();
        nextHeartbeatNs = nowNs + context.heartbeatIntervalNs;
    }

    /**
     * An empty entry starts the term, to commit the entries of earlier terms. Another follows each period of activity, to
     * record the final commit index on disk for {@link CommittedLogReader}.
     */
    private void appendEmptyEntryIfDue(long nowNs) {
        long lastIndex = context.log.getLastIndex();
        boolean isIdle =
                pipeline.isEmpty() && nowNs - pipeline.getLastAppendTimeNs() >= 2 * context.heartbeatIntervalNs;
        if (lastIndex < pipeline.getFirstIndex()) {
            pipeline.appendEntry(EMPTY_PAYLOAD, 0, 0, nowNs);
        } else if (isIdle && commitRecordIndex != lastIndex) {
            pipeline.appendEntry(EMPTY_PAYLOAD, 0, 0, nowNs);
            commitRecordIndex = lastIndex + 1;
        }
    }

    /** Returns whether this replica was elected while it cannot apply, or its own disk holds up the group. */
    private boolean isUnableToServe() {
        return (applier.getAppliedIndex() < pipeline.getFirstIndex() && applier.isDelayed())
                || (pipeline.isEmpty() && !context.log.hasCapacity(ReplicatedLog.MAX_ENTRY_LENGTH));
    }

    /**
     * A new snapshot allows the log to trim what a follower that is catching up still needs. Under load that follower would
     * restart its transfer for ever, so the snapshot waits for it, up to the retention budget.
     */
    private long getSnapshotThresholdBytes(long nowNs) {
        boolean isDeferred = pipeline.getPrimary().isCatchingUp(nowNs)
                || pipeline.getStandby().isCatchingUp(nowNs);
        return isDeferred ? context.config.retentionBytes() : snapshotIntervalBytes;
    }

    /** Chooses one follower to save the next snapshot, so that the other stays ready for a failover. */
    private void assignSnapshot(long nowNs) {
        if (context.log.countBytesAfter(context.getSnapshotIndex()) < getSnapshotThresholdBytes(nowNs)) {
            snapshotFollower = LogConfig.NO_REPLICA;
        } else if (snapshotFollower == LogConfig.NO_REPLICA
                || !pipeline.getStream(snapshotFollower).isHealthy(nowNs)) {
            ReplicationStream standby = pipeline.getStandby();
            snapshotFollower = (standby.isHealthy(nowNs) ? standby : pipeline.getPrimary()).getFollower();
        }
    }
}
