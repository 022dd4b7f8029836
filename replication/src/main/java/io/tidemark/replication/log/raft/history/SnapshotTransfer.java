package io.tidemark.replication.log.raft.history;

import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.file.Snapshot;
import io.tidemark.replication.log.raft.state.PeerMonitor;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.SnapshotChunkDecoder;
import io.tidemark.replication.log.raft.wire.SnapshotChunkEncoder;
import io.tidemark.replication.log.raft.wire.SnapshotRequestDecoder;
import io.tidemark.replication.log.raft.wire.SnapshotRequestEncoder;
import java.nio.ByteBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Copies snapshot files between replicas. The receiver requests only as many chunks as its round trip needs, so a transfer never queues much data
 * ahead of log entries. A snapshot holds committed state only, so a transfer is valid in any term and between any roles:
 * the leader fetches from the follower that saved it, and the other follower from the leader.
 */
public final class SnapshotTransfer {
    private static final int CHUNK_LENGTH = 64 << 10;

    /** One more chunk is requested for each such part of the round trip, which keeps a transfer at about 32 MB/s. */
    private static final long ROUND_TRIP_NS_PER_CHUNK = 2_000_000;

    private static final int MAX_CHUNK_COUNT = 16;

    /** After this many response timeouts without a chunk, another peer may replace the source. */
    private static final int SOURCE_TIMEOUT_FACTOR = 3;

    private final RaftContext context;
    private final PeerMonitor monitor;
    private final HistoryRepair historyRepair;
    private final NanoClock clock;
    private final SnapshotRequestEncoder requestEncoder = new SnapshotRequestEncoder();
    private final SnapshotChunkEncoder chunkEncoder = new SnapshotChunkEncoder();
    private final ByteBuffer[] sentChunks = new ByteBuffer[ReplicaIds.REPLICA_COUNT];
    private final boolean[] isReading = new boolean[ReplicaIds.REPLICA_COUNT];
    private boolean isVerifying;
    private int source;
    private long fetchedIndex;
    private long fetchedLength;
    private long requestedLength;
    private long retryTimeNs;
    private long progressTimeNs;
    private boolean isWriting;

    public SnapshotTransfer(RaftContext context, PeerMonitor monitor, HistoryRepair historyRepair, NanoClock clock) {
        this.monitor = monitor;
        this.historyRepair = historyRepair;
        this.context = context;
        this.clock = clock;
        for (int peer : context.peers) {
            sentChunks[peer] = ByteBuffer.allocate(CHUNK_LENGTH);
        }
    }

    /**
     * Starts or resumes a transfer, unless the snapshot is obsolete or a transfer is making progress. Peers announce their
     * snapshot in every heartbeat and response, so retries need no timer.
     */
    public void fetchSnapshot(int peer, long snapshotIndex, long nowNs) {
        if (snapshotIndex <= context.getSnapshotIndex() || isWriting) {
            return;
        }
        if (shouldRestartTransfer(peer, snapshotIndex, nowNs)) {
            source = peer;
            fetchedIndex = snapshotIndex;
            fetchedLength = 0;
            requestNextChunks();
        } else if (peer == source && nowNs >= retryTimeNs) {
            requestChunks();
        }
    }

    public void onSnapshotRequest(int peer, SnapshotRequestDecoder request) {
        Snapshot snapshot = context.snapshots.findSnapshot(request.snapshotIndex());
        int chunkCount = request.chunkCount();
        if (request.fileOffset() > 0 || snapshot == null) {
            sendChunks(peer, request.snapshotIndex(), request.fileOffset(), chunkCount);
        } else if (!isVerifying) {
            // Without this check the receiver would fetch and discard a damaged file for ever.
            isVerifying = true;
            context.snapshots.verifySnapshot(snapshot, () -> {
                isVerifying = false;
                sendChunks(peer, snapshot.index(), 0, chunkCount);
            });
        }
    }

    public void onSnapshotChunk(int peer, SnapshotChunkDecoder chunk, int length) {
        if (isWriting
                || peer != source
                || chunk.snapshotIndex() != fetchedIndex
                || chunk.fileOffset() != fetchedLength) {
            return;
        }
        fetchedLength += length;
        progressTimeNs = clock.nanoTime();
        retryTimeNs = progressTimeNs + context.responseTimeoutNs;
        isWriting = length < CHUNK_LENGTH || fetchedLength >= requestedLength;
        Runnable nextStep = () -> {};
        if (isWriting) {
            nextStep = length == CHUNK_LENGTH
                    ? this::requestNextChunks
                    : () -> context.snapshots.publishReceivedFile(this::completeTransfer);
        }
        byte[] bytes = new byte[length];
        chunk.buffer().getBytes(chunk.limit(), bytes);
        context.snapshots.receiveChunk(chunk.fileOffset(), ByteBuffer.wrap(bytes), nextStep);
    }

    /** A slow transfer continues when its source has a newer snapshot, or it might never finish. */
    private boolean shouldRestartTransfer(int peer, long snapshotIndex, long nowNs) {
        if (fetchedIndex <= context.getSnapshotIndex()) {
            return true;
        }
        return peer != source
                && (snapshotIndex > fetchedIndex
                        || nowNs - progressTimeNs >= SOURCE_TIMEOUT_FACTOR * context.responseTimeoutNs);
    }

    /** An empty chunk ends the transfer of a deleted snapshot, which the receiver then discards as incomplete. */
    private void sendChunks(int peer, long snapshotIndex, long offset, int chunkCount) {
        Snapshot snapshot = context.snapshots.findSnapshot(snapshotIndex);
        if (snapshot == null) {
            context.sender
                    .beginMessage(chunkEncoder)
                    .snapshotIndex(snapshotIndex)
                    .fileOffset(offset);
            context.sender.sendMessage(peer);
        } else if (!isReading[peer]) {
            isReading[peer] = true;
            ByteBuffer chunk = sentChunks[peer].clear();
            context.snapshots.readChunk(snapshot, offset, chunk, () -> {
                isReading[peer] = false;
                context.sender
                        .beginMessage(chunkEncoder)
                        .snapshotIndex(snapshotIndex)
                        .fileOffset(offset);
                boolean isSent = context.sender.sendMessage(peer, new UnsafeBuffer(chunk), chunk.position());
                if (isSent && chunkCount > 1 && chunk.position() == CHUNK_LENGTH) {
                    sendChunks(peer, snapshotIndex, offset + CHUNK_LENGTH, chunkCount - 1);
                }
            });
        }
    }

    private void requestNextChunks() {
        isWriting = false;
        progressTimeNs = clock.nanoTime();
        requestChunks();
    }

    private void requestChunks() {
        retryTimeNs = clock.nanoTime() + context.responseTimeoutNs;
        int chunkCount = (int)
                Math.min(MAX_CHUNK_COUNT, 1 + Math.max(0, monitor.getRoundTripNs(source)) / ROUND_TRIP_NS_PER_CHUNK);
        requestedLength = fetchedLength + (long) chunkCount * CHUNK_LENGTH;
        context.sender
                .beginMessage(requestEncoder)
                .snapshotIndex(fetchedIndex)
                .fileOffset(fetchedLength)
                .chunkCount(chunkCount);
        context.sender.sendMessage(source);
    }

    private void completeTransfer() {
        if (context.getSnapshotIndex() < fetchedIndex) {
            context.logger.warn(
                    "Replica {} deleted its snapshot at index {} during the transfer. If this recurs, raise log_retention_kib",
                    source,
                    fetchedIndex);
        }
        isWriting = false;
        fetchedIndex = 0;
        Snapshot snapshot = context.snapshots.getLatest();
        if (!context.containsEntry(snapshot.index(), snapshot.term())) {
            // Entries up to the snapshot are covered by it, and later ones conflict with a committed entry.
            context.logger.info("Installing the snapshot at index {} from replica {}", snapshot.index(), source);
            context.log.resetTo(snapshot);
            historyRepair.onLogReplaced();
        }
        context.raiseCommitIndex(snapshot.index());
    }
}
