package io.tidemark.server.archive;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.ArchiveChunkDecoder;
import io.tidemark.protocol.wire.ArchiveChunkEncoder;
import io.tidemark.protocol.wire.ArchiveChunkRequestDecoder;
import io.tidemark.protocol.wire.ArchiveChunkRequestEncoder;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.NodeEnvironment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Copies missing segment files from the other two replicas, newest first, and serves their requests. The receiver requests
 * one chunk at a time, so a transfer never queues much data ahead of log entries.
 */
final class SegmentFetcher {
    private static final int CHUNK_LENGTH = 64 << 10;
    private static final int NO_SEGMENT = -1;
    private static final long RESPONSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final int localNode;
    private final SegmentDirectory directory;
    private final Disk disk;
    private final Network network;
    private final NanoClock clock;
    private final ByteArrayOutputStream received = new ByteArrayOutputStream();
    private final boolean[] isServing = new boolean[ReplicaIds.REPLICA_COUNT];

    /** The source's distance from this replica in the group, 1 or 2. */
    private int sourceDistance = 1;

    private int segment = NO_SEGMENT;
    private long fingerprint;

    /** The next transfer is of the highest missing segment up to this one, so a lost segment blocks no other. */
    private int preferredSegment = Integer.MAX_VALUE;

    private int failureCount;
    private long deadlineNs = Long.MIN_VALUE;

    SegmentFetcher(int localNode, SegmentDirectory directory, Disk disk, NodeEnvironment environment) {
        this.localNode = localNode;
        this.directory = directory;
        this.disk = disk;
        network = environment.network();
        clock = environment.clock();
    }

    /** Fetches {@code number} next, because a query waits for it. */
    void preferSegment(int number) {
        preferredSegment = number;
    }

    /** Returns the clock time by which to call again. */
    long poll(long nowNs) {
        NavigableSet<Integer> missing = directory.getMissingSegments();
        if (segment == NO_SEGMENT && missing.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= deadlineNs) {
            if (segment == NO_SEGMENT) {
                segment = Objects.requireNonNullElse(missing.floor(preferredSegment), missing.last());
                fingerprint = directory.getFingerprint(segment);
                received.reset();
                requestChunk();
            } else {
                finishTransfer(false);
            }
        }
        return deadlineNs;
    }

    void onChunkRequest(int node, ArchiveChunkRequestDecoder request) {
        int replica = ReplicaIds.getReplica(node);
        if (isServing[replica]) {
            return;
        }
        isServing[replica] = true;
        int number = request.segment();
        int position = request.position();
        ByteBuffer chunk = ByteBuffer.allocate(CHUNK_LENGTH);
        var fileLength = new MutableLong();
        Runnable completion = () -> {
            isServing[replica] = false;
            sendMessage(
                    node,
                    Messages.encode(
                            new ArchiveChunkEncoder(),
                            message -> message.segment(number)
                                    .position(position)
                                    .fileLength((int) fileLength.get())
                                    .putContent(chunk.array(), 0, chunk.position())));
        };
        disk.submitTask(
                Disk.Queue.BULK, Disk.Task.of(() -> fileLength.set(readChunk(number, position, chunk)), completion));
    }

    void onChunk(int node, ArchiveChunkDecoder chunk) {
        boolean isStoring = deadlineNs == Long.MAX_VALUE;
        if (isStoring || node != getSourceNode() || chunk.segment() != segment || chunk.position() != received.size()) {
            return;
        }
        byte[] content = new byte[chunk.contentLength()];
        chunk.getContent(content, 0, content.length);
        received.writeBytes(content);
        if (content.length == 0) {
            finishTransfer(false);
        } else if (received.size() < chunk.fileLength()) {
            requestChunk();
        } else {
            deadlineNs = Long.MAX_VALUE;
            directory.storeFile(segment, fingerprint, received::toByteArray, this::finishTransfer);
        }
    }

    private void requestChunk() {
        boolean isSent = sendMessage(
                getSourceNode(),
                Messages.encode(
                        new ArchiveChunkRequestEncoder(),
                        request -> request.segment(segment).position(received.size())));
        deadlineNs = clock.nanoTime() + (isSent ? RESPONSE_TIMEOUT_NS : RETRY_DELAY_NS);
    }

    /** After a failure it tries the other peer, and after two failures the next segment. */
    private void finishTransfer(boolean isStored) {
        deadlineNs = clock.nanoTime();
        if (!isStored) {
            deadlineNs += RETRY_DELAY_NS;
            sourceDistance = ReplicaIds.REPLICA_COUNT - sourceDistance;
            if (++failureCount % 2 == 0) {
                preferredSegment = segment - 1;
            }
        }
        segment = NO_SEGMENT;
    }

    /** Returns the length of the file, or 0 if there is none. */
    private long readChunk(int number, int position, ByteBuffer chunk) throws IOException {
        try (DiskFile file = disk.openReadOnlyFile(SegmentFile.formatName(number))) {
            file.read(position, chunk);
            return file.getSize();
        } catch (NoSuchFileException missing) {
            return 0;
        }
    }

    private int getSourceNode() {
        return ReplicaIds.getNode(
                ReplicaIds.getGroup(localNode),
                (ReplicaIds.getReplica(localNode) + sourceDistance) % ReplicaIds.REPLICA_COUNT);
    }

    private boolean sendMessage(int node, byte[] message) {
        return network.send(node, new UnsafeBuffer(message), 0, message.length);
    }
}
