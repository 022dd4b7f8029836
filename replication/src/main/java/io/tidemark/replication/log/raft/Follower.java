package io.tidemark.replication.log.raft;

import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.raft.election.Recovery;
import io.tidemark.replication.log.raft.history.SnapshotTransfer;
import io.tidemark.replication.log.raft.state.Applier;
import io.tidemark.replication.log.raft.state.ExclusionCodec;
import io.tidemark.replication.log.raft.state.FailureDetector;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.AppendAcceptedEncoder;
import io.tidemark.replication.log.raft.wire.AppendDecoder;
import io.tidemark.replication.log.raft.wire.ExclusionSyncedEncoder;
import io.tidemark.replication.log.raft.wire.ExclusionUpdateDecoder;
import io.tidemark.replication.log.store.SegmentStore;

/** Appends, syncs and acknowledges the entries of one leader. Lives for one term. */
final class Follower {
    private final RaftContext context;
    private final Recovery recovery;
    private final Applier applier;
    private final SnapshotTransfer snapshotTransfer;
    private final int leader;
    private final long catchUpIndex;
    private final FailureDetector failureDetector;
    private final RecordBatch records = new RecordBatch();
    private final AppendAcceptedEncoder acceptedEncoder = new AppendAcceptedEncoder();
    private long matchIndex;
    private int streamId;
    private long acknowledgedIndex;
    private long nextResponseNs;
    private long nextApplyNs = Long.MIN_VALUE;
    private boolean isResponseDue;

    /**
     * Starts to follow {@code leader}.
     *
     * @param catchUpIndex the leader's last index in its first message. That message arrived on a connection of this
     *     process, so it is more recent than any acknowledgement of an earlier process
     */
    Follower(
            RaftContext context,
            Recovery recovery,
            Applier applier,
            SnapshotTransfer snapshotTransfer,
            int leader,
            long catchUpIndex,
            long nowNs) {
        this.context = context;
        this.recovery = recovery;
        this.applier = applier;
        this.snapshotTransfer = snapshotTransfer;
        this.leader = leader;
        this.catchUpIndex = catchUpIndex;
        failureDetector = new FailureDetector(context, context.config.electionTimeoutNs(), nowNs);
        nextResponseNs = nowNs;
    }

    /** Returns the leader, or {@link ReplicatedLog#NO_LEADER} while it is suspected to have failed. */
    int getLiveLeader() {
        return failureDetector.isExpired() ? ReplicatedLog.NO_LEADER : leader;
    }

    void suspectLeader() {
        failureDetector.recordFailure();
    }

    void onAppend(AppendDecoder append, int recordsLength, long nowNs) {
        failureDetector.recordContact(nowNs);
        context.applyLag.recordCommit(append.commitIndex());
        if (!context.containsEntry(append.previousIndex(), append.previousTerm())) {
            rejectAppend(append, nowNs);
            return;
        }
        // Entries are acknowledged after their sync. A stalled disk must not look like a partition, so a follower with
        // unsynced entries still answers once per heartbeat interval.
        isResponseDue |= recordsLength == 0 || (nowNs >= nextResponseNs && acknowledgedIndex < matchIndex);
        streamId = append.streamId();
        matchIndex = Math.max(matchIndex, Math.max(append.previousIndex(), context.getCommitIndex()));
        records.copyFrom(append.buffer(), append.limit(), recordsLength);
        appendRecords();
        context.raiseCommitIndex(Math.min(append.commitIndex(), matchIndex));

        applier.setSnapshotDue(append.flags().snapshotDue() && context.getSnapshotIndex() <= append.snapshotIndex());
        // A replica that lags trims its log up to a snapshot ahead of its state, and then skips to that snapshot.
        long maxSnapshotIndex = context.applyLag.isLagging() ? context.getCommitIndex() : applier.getAppliedIndex();
        if (append.snapshotIndex() <= maxSnapshotIndex) {
            snapshotTransfer.fetchSnapshot(leader, append.snapshotIndex(), nowNs);
        }
    }

    /** Responds only to a repetition if the record has to be saved first. */
    void onExclusionUpdate(ExclusionUpdateDecoder update) {
        context.terms.adoptExclusion(ExclusionCodec.decodeExclusion(update.exclusion()));
        if (context.terms.isSynced()) {
            ExclusionCodec.encodeExclusion(
                    context.terms.getExclusion(),
                    context.sender
                            .beginMessage(new ExclusionSyncedEncoder())
                            .term(context.getTerm())
                            .exclusion());
            context.sender.sendMessage(leader);
        }
    }

    /** The leader's heartbeats end a deferral, so it needs no timer. */
    boolean isApplyDeferred(long nowNs) {
        return nowNs < nextApplyNs && !failureDetector.isExpired();
    }

    void onAllApplied(long nowNs) {
        if (context.config.batchesFollowerApplies()) {
            nextApplyNs = nowNs + RaftContext.BATCH_INTERVAL_NS;
        }
    }

    /** Returns the time of the next check of the leader. */
    long poll(long nowNs) {
        long syncedIndex = Math.min(matchIndex, context.log.getSyncedIndex());
        if (syncedIndex >= catchUpIndex) {
            recovery.markCaughtUp();
        }
        if (isResponseDue || syncedIndex > acknowledgedIndex) {
            sendAcknowledgement(syncedIndex, nowNs);
        }
        return failureDetector.poll(nowNs);
    }

    /** Stops at a damaged record or a full buffer. The next message then leaves a gap, and the leader rewinds. */
    private void appendRecords() {
        SegmentStore log = context.log;
        while (records.nextRecord() && log.hasCapacity(records.getPayloadLength())) {
            long index = records.getIndex();
            if (!context.containsEntry(index, records.getTerm())) {
                if (index <= log.getLastIndex()) {
                    log.truncateFrom(index);
                }
                log.appendRecord(records);
            }
            matchIndex = Math.max(matchIndex, index);
        }
    }

    private void rejectAppend(AppendDecoder append, long nowNs) {
        long lastIndex = context.log.getLastIndex();
        long nextIndex = 1 + (append.previousIndex() > lastIndex ? lastIndex : context.getCommitIndex());
        context.sender.sendRejection(leader, context.getTerm(), nextIndex, append.streamId());
        if (append.flags().logStart()) {
            snapshotTransfer.fetchSnapshot(leader, append.snapshotIndex(), nowNs);
        }
    }

    private void sendAcknowledgement(long syncedIndex, long nowNs) {
        context.sender
                .beginMessage(acceptedEncoder)
                .term(context.getTerm())
                .matchIndex(matchIndex)
                .syncedIndex(syncedIndex)
                .snapshotIndex(context.getSnapshotIndex())
                .streamId(streamId)
                .flags()
                .clear()
                .recovering(!recovery.isComplete())
                .applyDelayed(applier.isDelayed());
        context.sender.sendMessage(leader);
        acknowledgedIndex = syncedIndex;
        nextResponseNs = nowNs + context.heartbeatIntervalNs;
        isResponseDue = false;
    }
}
