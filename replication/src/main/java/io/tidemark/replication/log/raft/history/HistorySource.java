package io.tidemark.replication.log.raft.history;

import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.file.Snapshot;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.HistoryChunkEncoder;
import io.tidemark.replication.log.raft.wire.HistoryRequestDecoder;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends old segments and snapshots to a peer's {@link HistoryRepair}, which verifies them. Any role may do so. */
public final class HistorySource {
    static final int CHUNK_LENGTH = 64 << 10;

    private final RaftContext context;
    private final boolean[] isReading = new boolean[ReplicaIds.REPLICA_COUNT];

    public HistorySource(RaftContext context) {
        this.context = context;
    }

    /** Ignores a request that it cannot serve yet. The peer repeats it. */
    public void onRequest(int peer, HistoryRequestDecoder request) {
        if (isReading[peer] || request.minIndex() > context.getCommitIndex()) {
            return;
        }
        Snapshot snapshot = context.logHistory.findLatestSnapshot(request.minIndex(), request.maxIndex());
        if (snapshot == null && !context.log.isCheckpointed(request.minIndex())) {
            context.log.requestCheckpoint();
            return;
        }
        isReading[peer] = true;
        long nonce = request.nonce();
        ByteBuffer chunk = ByteBuffer.allocate(CHUNK_LENGTH);
        Runnable completion = () -> {
            isReading[peer] = false;
            context.sender
                    .beginMessage(new HistoryChunkEncoder())
                    .nonce(nonce)
                    .snapshotIndex(snapshot == null ? 0 : snapshot.index());
            context.sender.sendMessage(peer, new UnsafeBuffer(chunk), chunk.position());
        };
        if (snapshot == null) {
            context.logHistory.readSegmentChunk(request.minIndex(), request.fileOffset(), chunk, completion);
        } else {
            context.snapshots.readChunk(snapshot, request.fileOffset(), chunk, completion);
        }
    }
}
