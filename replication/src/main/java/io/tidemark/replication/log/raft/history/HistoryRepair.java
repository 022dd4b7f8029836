package io.tidemark.replication.log.raft.history;

import io.tidemark.replication.log.file.EntryId;
import io.tidemark.replication.log.file.Snapshot;
import io.tidemark.replication.log.raft.state.PeerMonitor;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.HistoryChunkDecoder;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Restores the part of the retained log that precedes the latest snapshot, from which clients resume. A <em>pass</em> finds the last
 * missing entry, and copies what the peers have from there backward. One runs at the start, after a peer's snapshot has replaced
 * the log, and on request. All but the first read and verify the existing files.
 */
public final class HistoryRepair {
    private static final long NO_VERIFICATION = -1;

    private final RaftContext context;
    private final PeerMonitor monitor;
    private final NanoClock clock;

    private long startedPassCount;
    private long finishedPassCount;
    private long requestedPassCount = 1;

    /** Until this pass has finished, the log may lack entries that the peers retain. */
    private long completingPassNumber = 1;

    /** The highest index up to which the next pass must verify, or {@link #NO_VERIFICATION}. */
    private long verificationIndex = NO_VERIFICATION;

    /** The entry from which the verification starts, once it is checkpointed. */
    private @Nullable EntryId awaitedEntry;

    private @Nullable HistoryCopy copy;

    public HistoryRepair(RaftContext context, PeerMonitor monitor, NanoClock clock) {
        this.context = context;
        this.monitor = monitor;
        this.clock = clock;
    }

    /** Returns the number of a pass that starts after this call. It verifies up to the snapshot at {@code snapshotIndex}, or without one all files. */
    public long requestPass(long snapshotIndex) {
        verificationIndex = Math.max(
                verificationIndex,
                context.snapshots.findSnapshot(snapshotIndex) == null ? Long.MAX_VALUE : snapshotIndex);
        requestedPassCount = startedPassCount + 1;
        return requestedPassCount;
    }

    void onLogReplaced() {
        completingPassNumber = requestPass(Long.MAX_VALUE);
    }

    public long getFinishedPassCount() {
        return finishedPassCount;
    }

    public boolean isIncomplete() {
        return finishedPassCount < completingPassNumber || (copy != null && copy.hasCopiedFile());
    }

    /** Runs once the replica has recovered. The rounds of the {@link PeerMonitor} are frequent enough for its timers. */
    public void poll(long nowNs) {
        if (startedPassCount == finishedPassCount && startedPassCount < requestedPassCount) {
            startPass();
        }
        if (awaitedEntry != null && context.log.isCheckpointed(awaitedEntry.index())) {
            context.logHistory.verifyFiles(awaitedEntry, this::startCopy);
            awaitedEntry = null;
        }
        if (copy != null) {
            copy.poll(nowNs);
            if (copy.isDone()) {
                if (copy.hasCopiedFile()) {
                    context.logger.info("Copied the older part of the retained log from the peers");
                }
                copy = null;
                finishedPassCount++;
            }
        }
    }

    public void onChunk(HistoryChunkDecoder chunk, int length) {
        if (copy != null) {
            copy.onChunk(chunk, length);
        }
    }

    private void startPass() {
        startedPassCount++;
        var lastEntry = new EntryId(context.getCommitIndex(), context.log.getTerm(context.getCommitIndex()));
        if (verificationIndex != NO_VERIFICATION) {
            Snapshot snapshot = context.snapshots.findSnapshot(verificationIndex);
            awaitedEntry = snapshot == null || snapshot.index() > lastEntry.index()
                    ? lastEntry
                    : new EntryId(snapshot.index(), snapshot.term());
            verificationIndex = NO_VERIFICATION;
            context.log.requestCheckpoint();
        } else {
            startCopy(context.logHistory.findLastMissingEntry(lastEntry));
        }
    }

    private void startCopy(EntryId lastMissingEntry) {
        copy = new HistoryCopy(context, monitor, clock, lastMissingEntry);
    }
}
