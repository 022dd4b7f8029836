package io.tidemark.replication.log.raft.leader;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.raft.election.Recovery;
import io.tidemark.replication.log.raft.history.SnapshotTransfer;
import io.tidemark.replication.log.raft.state.Applier;
import io.tidemark.replication.log.raft.state.FailureDetector;
import io.tidemark.replication.log.raft.state.PeerMonitor;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.AppendAcceptedDecoder;
import io.tidemark.replication.log.raft.wire.AppendRejectedDecoder;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.replication.log.store.Exclusion;
import io.tidemark.replication.log.store.SegmentStore;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A leader's duties around its {@link Pipeline}: heartbeats, snapshots and the decision to resign. Lives for one term. */
public final class Leader {
    private static final long STANDBY_BATCH_INTERVAL_NS = 4 * RaftContext.BATCH_INTERVAL_NS;
    private static final DirectBuffer EMPTY_PAYLOAD = new UnsafeBuffer(new byte[0]);

    private final RaftContext context;
    private final Recovery recovery;
    private final Applier applier;
    private final SnapshotTransfer snapshotTransfer;
    private final PeerMonitor monitor;
    private final Pipeline pipeline;
    private final FailureDetector quorumDetector;
    private final Membership membership;
    private final CommitStallDetector stallDetector;
    private final LeaderPlacement placement;
    private final FailoverPlacement failoverPlacement;
    private final long previousTermStartNs;
    private final SnapshotAssignment snapshotAssignment;
    private long nextHeartbeatNs;
    private long nextStandbyBatchNs;
    private long commitRecordIndex;
    private long handoverDeadlineNs = Long.MIN_VALUE;
    private long resignationNs = Long.MAX_VALUE;
    private int chosenSuccessor = LogConfig.NO_REPLICA;

    public Leader(
            RaftContext context,
            Recovery recovery,
            Applier applier,
            SnapshotTransfer snapshotTransfer,
            PeerMonitor monitor,
            int survivor,
            long nowNs) {
        this.context = context;
        this.recovery = recovery;
        this.applier = applier;
        this.snapshotTransfer = snapshotTransfer;
        this.monitor = monitor;
        pipeline = new Pipeline(context, nowNs);
        quorumDetector = new FailureDetector(context, context.responseTimeoutNs, nowNs);
        membership = new Membership(context, recovery, pipeline, monitor);
        stallDetector = new CommitStallDetector(context, pipeline);
        placement = new LeaderPlacement(context, pipeline, monitor, nowNs);
        failoverPlacement = new FailoverPlacement(context, pipeline, monitor, survivor, nowNs);
        previousTermStartNs = context.termClock.startOwnTerm(nowNs);
        nextStandbyBatchNs = nowNs + STANDBY_BATCH_INTERVAL_NS;
        snapshotAssignment = new SnapshotAssignment(context, pipeline);
        nextHeartbeatNs = nowNs;
    }

    public long getNextAppendTimeNs(long nowNs) {
        return Math.max(pipeline.getNextAppendTimeNs(), isDraining(nowNs) ? handoverDeadlineNs : Long.MIN_VALUE);
    }

    public boolean canAppendFullEntry(long nowNs) {
        return pipeline.canAppendFullEntry() && !isDraining(nowNs);
    }

    public boolean isNetworkSlow() {
        return pipeline.isNetworkSlow();
    }

    public long getCommitLatencyNs() {
        return pipeline.getCommitLatencyNs();
    }

    public long getPreviousTermStartNs() {
        return previousTermStartNs;
    }

    public void appendEntry(DirectBuffer payload, int offset, int length, long nowNs) {
        pipeline.appendEntry(payload, offset, length, nowNs);
        context.termClock.recordOwnPayload(context.log.getLastIndex());
    }

    /** Stops appending until a follower has the whole log and takes over, or for one response timeout at most. */
    public void startHandover(long nowNs) {
        startHandover(LogConfig.NO_REPLICA, nowNs);
    }

    /** Starts a handover if the latest round of probes calls for one. */
    public void reviewPlacement(long nowNs) {
        int successor = placement.selectSuccessor(nowNs);
        if (successor == LogConfig.NO_REPLICA) {
            successor = failoverPlacement.pollSuccessor(nowNs);
        }
        if (successor != LogConfig.NO_REPLICA && nowNs >= handoverDeadlineNs) {
            startHandover(successor, nowNs);
            boolean canFollowersElect = pipeline.getPrimary().isHealthy(nowNs)
                    && pipeline.getStandby().isHealthy(nowNs);
            resignationNs = placement.isLeaderSlow() && canFollowersElect
                    ? Math.min(resignationNs, handoverDeadlineNs)
                    : resignationNs;
        }
    }

    /** Returns the follower that can complete a handover now, or {@link LogConfig#NO_REPLICA}. */
    public int findSuccessor(long nowNs) {
        if (nowNs >= handoverDeadlineNs || !pipeline.isEmpty()) {
            return LogConfig.NO_REPLICA;
        }
        ReplicationStream stream = selectSuccessorStream(nowNs);
        boolean isReady = stream.isReadyToLead(nowNs) && stream.getCountedIndex() == context.log.getLastIndex();
        return isReady ? stream.getFollower() : LogConfig.NO_REPLICA;
    }

    /** Returns whether neither follower has responded for a response timeout. */
    public boolean hasLostQuorum() {
        return quorumDetector.isExpired();
    }

    /** Returns whether this leader has been too slow to complete the handover that its slowness caused. */
    public boolean isResignationDue(long nowNs) {
        return nowNs >= resignationNs;
    }

    /** Returns whether this replica must save a snapshot, for which it stops leading, and a follower can elect it again. */
    public boolean needsOwnSnapshot(long nowNs) {
        return applier.isOwnSnapshotDue()
                && applier.getAppliedIndex() >= pipeline.getFirstIndex()
                && (pipeline.getPrimary().isHealthy(nowNs)
                        || pipeline.getStandby().isHealthy(nowNs));
    }

    public boolean isCommitStalled() {
        return stallDetector.isStalled();
    }

    public long poll(long nowNs) {
        SegmentStore log = context.log;
        if (log.getSyncedIndex() >= pipeline.getFirstIndex()) {
            recovery.markCaughtUp();
        }
        pipeline.advanceCommitIndex(nowNs);
        if (nowNs >= nextHeartbeatNs) {
            runHeartbeat(nowNs);
        } else if (snapshotAssignment.getFollower() != LogConfig.NO_REPLICA) {
            // Ends the assignment as soon as the snapshot has arrived, or the follower would save another.
            snapshotAssignment.updateAssignment(nowNs);
        }
        long sendNs = pipeline.replicateEntries(snapshotAssignment.getFollower(), nowNs);
        return Math.min(sendNs, Math.min(nextHeartbeatNs, quorumDetector.poll(nowNs)));
    }

    public void onAccepted(int follower, AppendAcceptedDecoder response, long nowNs) {
        quorumDetector.recordContact(nowNs);
        membership.recordResponse(follower);
        pipeline.getStream(follower).onAccepted(response, nowNs);
        if (response.snapshotIndex() <= applier.getAppliedIndex()) {
            snapshotTransfer.fetchSnapshot(follower, response.snapshotIndex(), nowNs);
        }
    }

    public void onRejected(int follower, AppendRejectedDecoder response, long nowNs) {
        quorumDetector.recordContact(nowNs);
        membership.recordResponse(follower);
        pipeline.getStream(follower).onRejected(response, nowNs);
    }

    public void onExclusionSynced(int follower, Exclusion exclusion) {
        membership.onRecordSynced(follower, exclusion);
    }

    public void onConnected(int follower) {
        pipeline.getStream(follower).requestHeartbeat();
    }

    public void onDisconnected(int follower) {
        membership.onDisconnected(follower);
        pipeline.getStream(follower).restartStream();
    }

    private void startHandover(int successor, long nowNs) {
        chosenSuccessor = successor;
        handoverDeadlineNs = nowNs + context.responseTimeoutNs;
        nextHeartbeatNs = nowNs;
    }

    /** Any follower that has the whole log replaces a chosen successor that has stopped responding, preferably one that does not decline. */
    private ReplicationStream selectSuccessorStream(long nowNs) {
        boolean isChoiceValid = chosenSuccessor != LogConfig.NO_REPLICA
                && nowNs < handoverDeadlineNs - context.responseTimeoutNs + context.config.electionTimeoutNs() / 2;
        if (isChoiceValid) {
            return pipeline.getStream(chosenSuccessor);
        }
        ReplicationStream primary = pipeline.getPrimary();
        ReplicationStream standby = pipeline.getStandby();
        boolean prefersStandby = monitor.declinesLeadership(primary.getFollower())
                && !monitor.declinesLeadership(standby.getFollower())
                && standby.isReadyToLead(nowNs);
        return primary.isReadyToLead(nowNs) && !prefersStandby ? primary : standby;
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
        membership.runHeartbeat(nowNs);
        stallDetector.runHeartbeat(nowNs);
        snapshotAssignment.updateAssignment(nowNs);
        pipeline.getPrimary().requestHeartbeatIfIdle(nowNs);
        ReplicationStream standby = pipeline.getStandby();
        if (nowNs >= nextStandbyBatchNs || !standby.isHealthy(nowNs) || nowNs < handoverDeadlineNs) {
            standby.releaseEntries();
            nextStandbyBatchNs = nowNs + STANDBY_BATCH_INTERVAL_NS;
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
                pipeline.isEmpty() && nowNs - pipeline.getLastAppendTimeNs() >= 2 * RaftContext.BATCH_INTERVAL_NS;
        if (lastIndex < pipeline.getFirstIndex()) {
            pipeline.appendEntry(EMPTY_PAYLOAD, 0, 0, nowNs);
        } else if (isIdle && commitRecordIndex != lastIndex) {
            pipeline.appendEntry(EMPTY_PAYLOAD, 0, 0, nowNs);
            commitRecordIndex = lastIndex + 1;
        }
    }

    /** Returns whether this replica was elected while it cannot apply, no longer applies, or its own disk holds up the group. */
    private boolean isUnableToServe() {
        return (applier.getAppliedIndex() < pipeline.getFirstIndex() && applier.isDelayed())
                || context.applyLag.isLagging()
                || (pipeline.isEmpty() && !context.log.hasCapacity(ReplicatedLog.MAX_ENTRY_LENGTH));
    }
}
