package io.tidemark.replication.log.raft.leader;

import static io.tidemark.replication.log.LogConfig.NO_REPLICA;

import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.raft.election.Recovery;
import io.tidemark.replication.log.raft.state.ExclusionCodec;
import io.tidemark.replication.log.raft.state.PeerMonitor;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.ExclusionUpdateEncoder;
import io.tidemark.replication.log.store.Exclusion;
import io.tidemark.replication.log.store.Exclusion.Phase;
import org.jspecify.annotations.Nullable;

/**
 * A leader's steps to exclude a silent follower and to readmit it. Lives for one term. The other follower is the <em>partner</em>.
 *
 * <ol>
 *   <li>The leader stops sending entries to the silent follower, and waits until it and the partner have synced all earlier ones.
 *   <li>Both sync a pending record, after which neither forms a majority with the excluded replica.
 *   <li>The leader writes an active record. Every term and every committed entry is now on both disks, so a restart needs only
 *       the other of the two, even if one disk is old.
 *   <li>When the excluded replica responds, both sync another pending record, and only then the exclusion ends. An old disk with
 *       the active record is therefore always contradicted by the later record on the intact one.
 * </ol>
 *
 * <p>{@code RecoveryModel} checks these rules exhaustively (journal/log-recovery.md).
 */
final class Membership {
    private final RaftContext context;
    private final Recovery recovery;
    private final Pipeline pipeline;
    private final PeerMonitor monitor;
    private final ExclusionUpdateEncoder updateEncoder = new ExclusionUpdateEncoder();
    private final long maxSilentHeartbeatCount;
    private final long[] silentHeartbeatCounts = new long[ReplicaIds.REPLICA_COUNT];
    private final @Nullable Exclusion[] syncedRecords = new Exclusion[ReplicaIds.REPLICA_COUNT];
    private int excludedFollower = NO_REPLICA;
    private long exclusionIndex;

    Membership(RaftContext context, Recovery recovery, Pipeline pipeline, PeerMonitor monitor) {
        this.context = context;
        this.recovery = recovery;
        this.pipeline = pipeline;
        this.monitor = monitor;
        maxSilentHeartbeatCount = Math.max(1, context.config.exclusionDelayNs() / context.heartbeatIntervalNs);
        int excludedPeer = recovery.getExcludedPeer();
        if (excludedPeer != NO_REPLICA) {
            silentHeartbeatCounts[excludedPeer] = maxSilentHeartbeatCount;
            excludeFollower(excludedPeer);
        }
    }

    void recordResponse(int follower) {
        silentHeartbeatCounts[follower] = 0;
    }

    void onRecordSynced(int follower, Exclusion exclusion) {
        syncedRecords[follower] = exclusion;
    }

    void onDisconnected(int follower) {
        syncedRecords[follower] = null;
    }

    /** Counts heartbeats instead of time, so that a pause of this process is not attributed to a follower. */
    void runHeartbeat(long nowNs) {
        for (int follower : context.peers) {
            silentHeartbeatCounts[follower]++;
        }
        if (excludedFollower == NO_REPLICA) {
            superviseFollowers(nowNs);
        } else {
            advanceExclusion();
        }
        for (int follower : context.peers) {
            Exclusion syncedRecord = syncedRecords[follower];
            if (!isSilent(follower) && (syncedRecord == null || getRecord().isLaterThan(syncedRecord))) {
                ExclusionCodec.encodeExclusion(
                        getRecord(),
                        context.sender
                                .beginMessage(updateEncoder)
                                .term(context.getTerm())
                                .exclusion());
                context.sender.sendMessage(follower);
            }
        }
    }

    private void superviseFollowers(long nowNs) {
        for (int follower : context.peers) {
            Exclusion syncedRecord = syncedRecords[follower];
            Exclusion latestRecord = syncedRecord != null && hasLaterRecord(follower) ? syncedRecord : getRecord();
            if (latestRecord.phase() != Phase.NONE) {
                // An earlier leader has left an exclusion that did not prevent this election.
                writeRecord(Phase.NONE);
            }
            if (isSilent(follower)
                    && pipeline.getStream(context.getThirdReplica(follower)).isHealthy(nowNs)) {
                excludeFollower(follower);
                return;
            }
        }
    }

    private void advanceExclusion() {
        int partner = context.getThirdReplica(excludedFollower);
        Exclusion exclusion = getRecord();
        boolean isSilent = isSilent(excludedFollower);
        if (exclusion.phase() == Phase.PENDING && exclusion.term() == context.getTerm()) {
            if (context.terms.isSynced() && exclusion.equals(syncedRecords[partner])) {
                leavePendingPhase(isSilent);
            }
        } else if (exclusion.phase() == Phase.NONE && !isSilent) {
            readmitFollower();
        } else if ((exclusion.phase() != Phase.ACTIVE || !isSilent || hasLaterRecord(partner))
                && isLogSynced(partner)) {
            writeRecord(Phase.PENDING);
        }
    }

    private void leavePendingPhase(boolean isSilent) {
        if (isSilent) {
            context.logger.warn("Excluding replica {}: the other two can now restart without it", excludedFollower);
            writeRecord(Phase.ACTIVE);
        } else {
            context.logger.info("Readmitting replica {}", excludedFollower);
            readmitFollower();
            writeRecord(Phase.NONE);
        }
    }

    private boolean isLogSynced(int partner) {
        return recovery.isComplete()
                && context.log.getSyncedIndex() >= exclusionIndex
                && pipeline.getStream(partner).getCountedIndex() >= exclusionIndex;
    }

    private void excludeFollower(int follower) {
        excludedFollower = follower;
        exclusionIndex = Math.max(context.log.getLastIndex(), pipeline.getFirstIndex());
        pipeline.getStream(follower).setExcluded(true);
    }

    private void readmitFollower() {
        pipeline.getStream(excludedFollower).setExcluded(false);
        excludedFollower = NO_REPLICA;
    }

    private void writeRecord(Phase phase) {
        context.terms.adoptExclusion(
                new Exclusion(context.getTerm(), getRecord().step() + 1, phase, excludedFollower, exclusionIndex));
    }

    private boolean hasLaterRecord(int follower) {
        Exclusion syncedRecord = syncedRecords[follower];
        return syncedRecord != null && syncedRecord.isLaterThan(getRecord());
    }

    /** A follower that responds to the partner can elect it if this leader fails, which an exclusion would prevent. */
    private boolean isSilent(int follower) {
        return silentHeartbeatCounts[follower] > maxSilentHeartbeatCount
                && monitor.getReportedSilenceNs(follower) >= context.config.exclusionDelayNs();
    }

    private Exclusion getRecord() {
        return context.terms.getExclusion();
    }
}
