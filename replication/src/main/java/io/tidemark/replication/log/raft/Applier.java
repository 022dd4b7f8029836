package io.tidemark.replication.log.raft;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.store.ReadAhead;
import io.tidemark.replication.log.store.RecordBatch;
import io.tidemark.replication.log.store.Snapshot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Delivers committed entries to the host, and saves and loads its snapshots. */
final class Applier {
    /** Bounds the time of one poll, so that a replica with a backlog does not delay the commits on its event loop. */
    private static final int MAX_BYTES_PER_POLL = 2 << 10;

    private final RaftContext context;
    private final ReplicatedLog.Host host;
    private final RecordBatch records = new RecordBatch();
    private final ReadAhead readAhead;
    private long appliedIndex;
    private long appliedTerm;

    private boolean isSnapshotDue;
    private boolean isSavingSnapshot;
    private boolean isRestoring;

    /** Replaces the host's state with the one that has been built in the background. */
    private @Nullable Runnable stateInstaller;

    private @Nullable Snapshot builtSnapshot;

    Applier(RaftContext context, ReplicatedLog.Host host) {
        readAhead = context.log.createReadAhead();
        this.context = context;
        this.host = host;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns whether the host's state is about to be replaced. */
    boolean isRestoring() {
        return isRestoring;
    }

    /** Sets whether to save a snapshot as soon as all committed entries are applied. */
    void setSnapshotDue(boolean isSnapshotDue) {
        this.isSnapshotDue = isSnapshotDue;
    }

    /** Returns whether this replica, if elected, would need a noticeable time to apply its first entry. */
    boolean isDelayed() {
        return isSavingSnapshot
                || isRestoring
                || context.log.countBytesAfter(appliedIndex) > context.config.bufferBytes();
    }

    /** Does a bounded amount of work, and returns whether more is due. */
    boolean poll() {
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
        if (canApplyEntry()) {
            if (!readAhead.prepareRead(appliedIndex + 1)) {
                return false;
            }
            applyEntries();
        }
        boolean isAtCommitIndex = appliedIndex == context.getCommitIndex();
        if (isSnapshotDue && isAtCommitIndex && appliedIndex > snapshot.index()) {
            isSavingSnapshot = true;
            context.snapshots.saveSnapshot(appliedIndex, appliedTerm, host::saveSnapshot, this::onSnapshotSaved);
        }
        return canApplyEntry();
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

    private void applyEntries() {
        long lastIndex =
                context.log.readRecords(appliedIndex + 1, context.getCommitIndex(), MAX_BYTES_PER_POLL, records);
        while (appliedIndex < lastIndex) {
            appliedIndex++;
            Invariant.check(
                    records.nextRecord() && records.getIndex() == appliedIndex,
                    "a committed record is intact",
                    appliedIndex);
            appliedTerm = records.getTerm();
            if (records.getPayloadLength() > 0) {
                host.onCommit(
                        appliedIndex,
                        appliedTerm,
                        records.getBuffer(),
                        records.getPayloadOffset(),
                        records.getPayloadLength());
            }
        }
    }

    private void onSnapshotSaved() {
        isSavingSnapshot = false;
        isSnapshotDue = false;
    }
}
