package io.tidemark.replication.log.raft;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.store.ReadAhead;
import io.tidemark.replication.log.store.RecordBatch;
import io.tidemark.replication.log.store.Snapshot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Delivers committed entries to the host, and saves and loads its snapshots. */
final class Applier {
    /** Bounds the time of one poll, so that a replica with a backlog still acknowledges and votes promptly. */
    private static final int MAX_BYTES_PER_POLL = 16 << 10;

    /** A follower in a shared process also delays the leaders on its loop. */
    private static final int MAX_SHARED_BYTES_PER_POLL = 2 << 10;

    private static final long NO_TERM = -1;

    private final RaftContext context;
    private final ReplicatedLog.Host host;
    private final RecordBatch records = new RecordBatch();
    private final ReadAhead readAhead;
    private final Disk disk;
    private long appliedIndex;
    private long appliedTerm;

    /** The term of the entry behind {@code appliedIndex}, if the host has received that before its commit. */
    private long speculativeTerm = NO_TERM;

    private boolean isSnapshotDue;
    private boolean isSavingSnapshot;
    private boolean isRestoring;

    /** Replaces the host's state with the one that has been built in the background. */
    private @Nullable Runnable stateInstaller;

    private @Nullable Snapshot builtSnapshot;

    Applier(RaftContext context, Disk disk, ReplicatedLog.Host host) {
        this.disk = disk;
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
        if (needsSnapshot || hasSpeculationFailed()) {
            restoreState(snapshot);
            return false;
        }
        if (canApplyEntry()) {
            if (!readAhead.prepareRead(appliedIndex + 1)) {
                return false;
            }
            applyEntries();
        }
        // A deposed leader's state may still include an entry behind appliedIndex.
        boolean isAtCommitIndex = appliedIndex == context.getCommitIndex() && speculativeTerm == NO_TERM;
        if (isSnapshotDue && isAtCommitIndex && appliedIndex > snapshot.index()) {
            isSavingSnapshot = true;
            context.snapshots.saveSnapshot(appliedIndex, appliedTerm, host::saveSnapshot, this::onSnapshotSaved);
        }
        return canApplyEntry();
    }

    /** Delivers the next entry ahead of its commit, unless it is internal or already delivered. */
    void deliverUncommittedEntry() {
        if (speculativeTerm != NO_TERM
                || isSavingSnapshot
                || isRestoring
                || canApplyEntry()
                || appliedIndex == context.log.getLastIndex()) {
            return;
        }
        context.log.readRecords(appliedIndex + 1, appliedIndex + 1, 0, records);
        Invariant.check(records.nextRecord(), "an appended record is intact", appliedIndex + 1);
        if (records.getPayloadLength() > 0) {
            speculativeTerm = records.getTerm();
            host.onSpeculation(records.getBuffer(), records.getPayloadOffset(), records.getPayloadLength());
        }
    }

    /** An index and a term identify an entry, so another committed term means that a later leader has replaced it. */
    private boolean hasSpeculationFailed() {
        return speculativeTerm != NO_TERM
                && speculativeTerm != context.getTerm()
                && canApplyEntry()
                && context.log.getTerm(appliedIndex + 1) != speculativeTerm;
    }

    private void restoreState(Snapshot snapshot) {
        isRestoring = true;
        Runnable completion = () -> builtSnapshot = snapshot;
        if (snapshot.index() == 0) {
            disk.submitTask(Disk.Queue.BULK, Disk.Task.of(() -> stateInstaller = host.buildInitialState(), completion));
        } else {
            context.snapshots.loadSnapshot(snapshot, input -> stateInstaller = host.buildState(input), completion);
        }
    }

    private void installState(Snapshot snapshot) {
        Objects.requireNonNull(stateInstaller).run();
        stateInstaller = null;
        builtSnapshot = null;
        isRestoring = false;
        appliedIndex = snapshot.index();
        appliedTerm = snapshot.term();
        speculativeTerm = NO_TERM;
    }

    private boolean canApplyEntry() {
        return appliedIndex < context.getCommitIndex();
    }

    private void applyEntries() {
        speculativeTerm = NO_TERM;
        int maxByteCount = context.sharesProcess ? MAX_SHARED_BYTES_PER_POLL : MAX_BYTES_PER_POLL;
        long lastIndex = context.log.readRecords(appliedIndex + 1, context.getCommitIndex(), maxByteCount, records);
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
