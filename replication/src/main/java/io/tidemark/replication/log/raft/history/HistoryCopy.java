package io.tidemark.replication.log.raft.history;

import io.tidemark.replication.log.file.EntryId;
import io.tidemark.replication.log.raft.state.PeerMonitor;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.HistoryChunkDecoder;
import io.tidemark.replication.log.raft.wire.HistoryRequestEncoder;
import io.tidemark.replication.log.store.LogHistory;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Copies a peer's segments and snapshots from the newest that this replica lacks to the oldest, one chunk at a time. It ends when the
 * budget is used up, or neither peer has an older file. Each copy must end in the entry that the next segment names as its
 * predecessor, so a peer's damaged or stale file is discarded.
 */
final class HistoryCopy {
    /** A peer that sends no probes either is skipped after this time. */
    private static final long SILENT_PEER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long SLOW_PEER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private final RaftContext context;
    private final LogHistory history;
    private final PeerMonitor monitor;
    private final NanoClock clock;
    private final long initialTrimmedSegmentCount;

    private EntryId lastMissingEntry;
    private int source;

    /** Only snapshots below this index are requested: those above it are present, or damaged at the source. */
    private long snapshotEndIndex;

    /** The peers that have delivered nothing since the last copied file, and whether one of them has responded. */
    private int failedPeerCount;

    private boolean hasResponse;
    private boolean hasCopiedFile;
    private boolean isDone;

    /** Of the file in transfer. The index is 0 for a segment. */
    private long fileSnapshotIndex;

    private long fileLength;
    private long nonce;
    private long requestTimeNs;
    private long retryTimeNs;
    private boolean isWriting;

    HistoryCopy(RaftContext context, PeerMonitor monitor, NanoClock clock, EntryId lastMissingEntry) {
        this.context = context;
        this.monitor = monitor;
        this.clock = clock;
        this.lastMissingEntry = lastMissingEntry;
        history = context.logHistory;
        initialTrimmedSegmentCount = history.getTrimmedSegmentCount();
        source = context.peers[monitor.hasRecentReport(context.peers[0], clock.nanoTime()) ? 0 : 1];
        snapshotEndIndex = history.findOldestSnapshotIndex(lastMissingEntry.index());
        startFile();
    }

    boolean isDone() {
        return isDone;
    }

    boolean hasCopiedFile() {
        return hasCopiedFile;
    }

    void poll(long nowNs) {
        if (isDone || isWriting || nowNs < retryTimeNs) {
            return;
        }
        long timeoutNs = monitor.hasRecentReport(source, nowNs) ? SLOW_PEER_TIMEOUT_NS : SILENT_PEER_TIMEOUT_NS;
        if (nowNs - requestTimeNs < timeoutNs) {
            sendRequest();
        } else {
            switchSource();
        }
    }

    void onChunk(HistoryChunkDecoder chunk, int length) {
        if (isDone || isWriting || chunk.nonce() != nonce) {
            return;
        }
        if (fileLength == 0 && length == 0) {
            hasResponse = true;
            switchSource();
        } else if (fileLength > 0 && chunk.snapshotIndex() != fileSnapshotIndex) {
            startFile();
        } else {
            byte[] bytes = new byte[length];
            chunk.buffer().getBytes(chunk.limit(), bytes);
            isWriting = true;
            fileSnapshotIndex = chunk.snapshotIndex();
            history.receiveChunk(
                    fileLength,
                    ByteBuffer.wrap(bytes),
                    length == HistorySource.CHUNK_LENGTH ? this::requestNextChunk : this::publishFile);
            fileLength += length;
        }
    }

    private void publishFile() {
        if (isTrimmed()) {
            isDone = true;
        } else if (fileSnapshotIndex == 0) {
            history.publishSegment(lastMissingEntry, this::onSegmentPublished);
        } else {
            history.publishSnapshot(this::onSnapshotPublished);
        }
    }

    private void onSegmentPublished(EntryId newMissingEntry) {
        if (newMissingEntry.equals(lastMissingEntry)) {
            hasResponse = true;
            switchSource();
        } else {
            lastMissingEntry = newMissingEntry;
            onFileCopied();
        }
    }

    private void onSnapshotPublished() {
        snapshotEndIndex = fileSnapshotIndex;
        if (context.snapshots.findSnapshot(fileSnapshotIndex) == null) {
            startFile();
        } else {
            onFileCopied();
        }
    }

    private void onFileCopied() {
        hasCopiedFile = true;
        failedPeerCount = 0;
        hasResponse = false;
        startFile();
    }

    private void switchSource() {
        failedPeerCount++;
        isDone = failedPeerCount >= context.peers.length && hasResponse;
        source = context.getThirdReplica(source);
        snapshotEndIndex = history.findOldestSnapshotIndex(lastMissingEntry.index());
        startFile();
    }

    private void startFile() {
        isDone |= lastMissingEntry.index() == 0 || !history.hasFreeBudget() || isTrimmed();
        fileLength = 0;
        if (!isDone) {
            requestNextChunk();
        }
    }

    private boolean isTrimmed() {
        return history.getTrimmedSegmentCount() > initialTrimmedSegmentCount;
    }

    private void requestNextChunk() {
        isWriting = false;
        nonce = context.random.nextLong();
        requestTimeNs = clock.nanoTime();
        sendRequest();
    }

    private void sendRequest() {
        retryTimeNs = clock.nanoTime() + context.responseTimeoutNs;
        context.sender
                .beginMessage(new HistoryRequestEncoder())
                .nonce(nonce)
                .minIndex(lastMissingEntry.index())
                .maxIndex(snapshotEndIndex - 1)
                .fileOffset(fileLength);
        context.sender.sendMessage(source);
    }
}
