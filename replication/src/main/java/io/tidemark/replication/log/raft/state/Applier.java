package io.tidemark.replication.log.raft.state;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Snapshot;
import io.tidemark.replication.log.store.ReadAhead;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Delivers committed entries to the host, and saves and loads its snapshots. */
public final class Applier {
    /** Bounds the time of one poll, so that a replica with a backlog does not delay the commits on its event loop. */
    private static final int MAX_BYTES_PER_POLL = 2 << 10;

    /** Under 1 ms of work. With less, the other replicas of the loop would leave a busy leader too little time to catch up. */
    private static final int MIN_LEADER_BYTES_PER_POLL = 8 << 10;

    private static final int MAX_LEADER_BYTES_PER_POLL = 32 << 10;

    /** A few milliseconds of work, for which a failover or a query may have to wait. */
    private static final int MAX_BYTES_PER_BATCH = 64 << 10;

    private final RaftContext context;
    private final Disk disk;
    private final ReplicatedLog.Host host;
    private final RecordBatch records = new RecordBatch();
    private final ReadAhead readAhead;
    private final Disk.Task backgroundBatch = Disk.Task.of(this::deliverRecords, this::onBackgroundBatchDelivered);

    private long batchCommitIndex;
    private boolean hasEndedBacklog;
    private long batchEndIndex;
    private long batchEndTerm;
    private boolean isApplying;
    private boolean isBetweenBatches;
    private long appliedIndex;
    private long appliedTerm;

    private boolean isSnapshotDue;
    private boolean isSavingSnapshot;
    private boolean isRestoring;

    /** Replaces the host's state with the one that has been built in the background. */
    private @Nullable Runnable stateInstaller;

    private @Nullable Snapshot builtSnapshot;

    public Applier(RaftContext context, Disk disk, ReplicatedLog.Host host) {
        this.disk = disk;
        readAhead = context.log.createReadAhead();
        this.context = context;
        this.host = host;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns whether a background thread owns the host's state. */
    public boolean isApplying() {
        return isApplying;
    }

    /** Returns whether the host's state is about to be replaced. */
    public boolean isRestoring() {
        return isRestoring;
    }

    /** Sets whether to save a snapshot as soon as all committed entries are applied. */
    public void setSnapshotDue(boolean isSnapshotDue) {
        this.isSnapshotDue = isSnapshotDue;
    }

    /** Returns whether no peer's snapshot has arrived in time, and one of the applied state would restore the budget. */
    public boolean isOwnSnapshotDue() {
        return context.snapshotDeadline.isExpired()
                && appliedIndex > context.getSnapshotIndex()
                && context.log.countBytesAfter(appliedIndex) - context.log.countBytesAfter(context.getCommitIndex())
                        <= context.getActiveLogBytes();
    }

    /** Returns whether the last poll found all committed entries applied, apart from those that committed during the last batch. */
    public boolean isCaughtUp() {
        return appliedIndex == context.getCommitIndex() || hasEndedBacklog;
    }

    /** Returns whether this replica, if elected, would need a noticeable time to apply its first entry. */
    public boolean isDelayed() {
        return isSavingSnapshot
                || isRestoring
                || context.applyLag.isDelayed()
                || context.log.countBytesAfter(appliedIndex) > context.config.bufferBytes();
    }

    /**
     * Does a bounded amount of work, and returns whether more is due.
     *
     * @param usesBackground whether a task applies the entries
     * @param isLeader whether the group's clients wait for the entries of earlier terms
     */
    public boolean poll(boolean usesBackground, boolean isLeader) {
        if (isApplying) {
            return false;
        }
        // The host gets one poll in which it may read its state.
        boolean isPaused = isBetweenBatches && usesBackground;
        hasEndedBacklog = isBetweenBatches && appliedIndex >= batchCommitIndex;
        isBetweenBatches = false;
        if (builtSnapshot != null) {
            installState(builtSnapshot);
        }
        if (isSavingSnapshot || isRestoring) {
            return false;
        }
        Snapshot snapshot = context.snapshots.getLatest();
        boolean needsSnapshot = appliedIndex < snapshot.index()
                && (appliedIndex == 0 || appliedIndex + 1 < context.log.getFirstIndex());
        if (needsSnapshot) {
            restoreState(snapshot);
            return false;
        }
        // The host of a leader reads its state while the log continues.
        if (!isLeader && isOwnSnapshotDue()) {
            saveSnapshot();
            return false;
        }
        if (canApplyEntry() && !isPaused) {
            if (!readAhead.prepareRead(appliedIndex + 1)) {
                return false;
            }
            boolean isTakingOver = isLeader && appliedTerm < context.getTerm();
            int maxBytesPerPoll = isLeader ? computeLeaderBytesPerPoll() : MAX_BYTES_PER_POLL;
            int maxByteCount = usesBackground || isTakingOver ? MAX_BYTES_PER_BATCH : maxBytesPerPoll;
            batchCommitIndex = context.getCommitIndex();
            batchEndIndex = context.log.readRecords(appliedIndex + 1, context.getCommitIndex(), maxByteCount, records);
            if (usesBackground) {
                isApplying = true;
                disk.submitTask(Disk.Queue.APPLY, backgroundBatch);
                return false;
            }
            deliverRecords();
            onRecordsDelivered();
        }
        if (isSnapshotDue && isCaughtUp() && appliedIndex > snapshot.index()) {
            saveSnapshot();
        }
        return canApplyEntry();
    }

    /** A fixed amount would limit the rate of a leader whose loop iterates slowly, so it applies half of a long backlog. */
    private int computeLeaderBytesPerPoll() {
        long backlogBytes =
                context.log.countBytesAfter(appliedIndex) - context.log.countBytesAfter(context.getCommitIndex());
        return (int) Math.min(MAX_LEADER_BYTES_PER_POLL, Math.max(MIN_LEADER_BYTES_PER_POLL, backlogBytes / 2));
    }

    private void saveSnapshot() {
        isSavingSnapshot = true;
        context.snapshots.saveSnapshot(appliedIndex, appliedTerm, host::saveSnapshot, this::onSnapshotSaved);
    }

    private void restoreState(Snapshot snapshot) {
        isRestoring = true;
        context.snapshots.loadSnapshot(
                snapshot, input -> stateInstaller = host.buildState(input), () -> builtSnapshot = snapshot);
    }

    private void installState(Snapshot snapshot) {
        Objects.requireNonNull(stateInstaller).run();
        stateInstaller = null;
        builtSnapshot = null;
        isRestoring = false;
        appliedIndex = snapshot.index();
        appliedTerm = snapshot.term();
    }

    private boolean canApplyEntry() {
        return appliedIndex < context.getCommitIndex();
    }

    private void deliverRecords() {
        for (long index = appliedIndex + 1; index <= batchEndIndex; index++) {
            Invariant.check(records.nextRecord() && records.getIndex() == index, "a committed record is intact", index);
            batchEndTerm = records.getTerm();
            if (records.getPayloadLength() > 0) {
                host.onCommit(
                        index,
                        batchEndTerm,
                        records.getBuffer(),
                        records.getPayloadOffset(),
                        records.getPayloadLength());
            }
        }
    }

    private void onRecordsDelivered() {
        appliedIndex = batchEndIndex;
        appliedTerm = batchEndTerm;
    }

    private void onBackgroundBatchDelivered() {
        onRecordsDelivered();
        isApplying = false;
        isBetweenBatches = true;
    }

    private void onSnapshotSaved() {
        isSavingSnapshot = false;
        isSnapshotDue = false;
    }
}
