package io.tidemark.server.archive;

import io.tidemark.ledger.archive.ArchiveSegment;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.ArchiveCheckpointEncoder;
import io.tidemark.protocol.wire.ArchiveChunkDecoder;
import io.tidemark.protocol.wire.ArchiveChunkRequestDecoder;
import io.tidemark.protocol.wire.ArchiveProgressDecoder;
import io.tidemark.protocol.wire.ArchiveProgressEncoder;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaExtension;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.ReplicatedLog;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.LoggerFactory;

/**
 * Keeps the archive files of one replica of a shard in step with its {@link ArchiveState}. Each replica writes the sealed
 * segments in the background and tells the leader, which logs a checkpoint once two have. No commit waits for any of this.
 * Only the event-loop thread may call.
 */
public final class Archiver implements ReplicaExtension {
    private static final int MAX_PENDING_SEGMENT_COUNT = 16;
    private static final long WRITE_RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long RESEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETENTION_REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** The figures of one replica. {@code pendingSegmentCount} segments are sealed, but still part of the state. */
    public record Status(long byteCount, int missingSegmentCount, int pendingSegmentCount, boolean isComplete) {}

    private final int localNode;
    private final ArchiveConfig config;
    private final Replica<?> replica;
    private final Supplier<ArchiveState> state;
    private final Disk disk;
    private final NodeEnvironment environment;
    private final SegmentDirectory directory;
    private final SegmentFetcher fetcher;
    private final SegmentScrubber scrubber;
    private final RetentionAgreement retention;

    /** By replica, the number below which it has synced every segment that no checkpoint covers. */
    private final int[] writtenSegmentEnds = new int[ReplicaIds.REPLICA_COUNT];

    private boolean isWriting;
    private long writeRetryNs = Long.MIN_VALUE;
    private long resendTimeNs = Long.MIN_VALUE;
    private int deletedSegmentEnd;
    private long deletionTimeNs = Long.MAX_VALUE;

    /**
     * The caller passes the result to {@link Replica#setExtension}.
     *
     * @param state returns the archive of the replica's current state machine
     * @param disk holds the files. It may be the log's
     */
    public Archiver(
            int localNode,
            ArchiveConfig config,
            Replica<?> replica,
            Supplier<ArchiveState> state,
            Disk disk,
            NodeEnvironment environment) {
        this.localNode = localNode;
        this.config = config;
        this.replica = replica;
        this.state = state;
        this.disk = disk;
        this.environment = environment;
        directory = new SegmentDirectory(disk, state);
        fetcher = new SegmentFetcher(localNode, directory, disk, environment);
        scrubber = new SegmentScrubber(directory, environment.clock());
        retention =
                new RetentionAgreement(localNode, config, environment.clock().nanoTime());
    }

    @Override
    public long poll() {
        disk.pollCompletions();
        long nowNs = environment.clock().nanoTime();
        if (!replica.isLeader()) {
            retention.clearPeerSettings(nowNs);
        }
        ArchiveState archive = state.get();
        if (!directory.isListed() || !archive.isStarted()) {
            return Long.MAX_VALUE;
        }
        int firstSegment = archive.getFirstDay().firstSegment();
        directory.requireSegments(firstSegment, archive.getStoredSegmentEnd());
        writeNextSegment(archive);
        long reportDeadlineNs = replica.isLeader() ? submitCheckpoint(archive, nowNs) : sendProgress(archive, nowNs);
        return Math.min(
                Math.min(reportDeadlineNs, deleteExpiredFiles(firstSegment, nowNs)),
                // The file that is being written may be among the missing ones.
                Math.min(isWriting ? Long.MAX_VALUE : fetcher.poll(nowNs), scrubber.poll(nowNs)));
    }

    @Override
    public boolean onPeerMessage(int node, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case ArchiveProgressDecoder.TEMPLATE_ID -> {
                var progress = Messages.wrapDecoder(new ArchiveProgressDecoder(), buffer, offset);
                setWrittenSegmentEnd(node, progress.writtenSegmentEnd());
                retention.setRetentionDays(node, progress.retentionDays());
            }
            case ArchiveChunkRequestDecoder.TEMPLATE_ID ->
                fetcher.onChunkRequest(node, Messages.wrapDecoder(new ArchiveChunkRequestDecoder(), buffer, offset));
            case ArchiveChunkDecoder.TEMPLATE_ID ->
                fetcher.onChunk(node, Messages.wrapDecoder(new ArchiveChunkDecoder(), buffer, offset));
            default -> {
                return false;
            }
        }
        return true;
    }

    /** A pending segment counts, because the leader may still rely on a copy that this replica wrote before a restart. */
    @Override
    public boolean isIncomplete() {
        ArchiveState archive = state.get();
        return replica.isReplaying()
                || !scrubber.isFirstPassDone()
                || !directory.getMissingSegments().isEmpty()
                || getNextSegmentToWrite(archive) < archive.getSealedSegmentEnd();
    }

    /** The records wait in the heap until a second replica has written them, which a follower that does not apply never does. */
    @Override
    public boolean isSaturated() {
        return (long) getPendingSegmentCount() * state.get().getSegmentBytes() > config.maxPendingBytes();
    }

    public Status getStatus() {
        return new Status(
                directory.getByteCount(),
                directory.getMissingSegments().size(),
                getPendingSegmentCount(),
                !isIncomplete());
    }

    Disk getDisk() {
        return disk;
    }

    /** Fetches a segment that a query could not read, ahead of other missing ones. */
    void repairSegment(int number) {
        directory.reportDamage(number);
        fetcher.preferSegment(number);
    }

    /** It replaces an existing file, so it need not trust what an earlier process wrote. */
    private void writeNextSegment(ArchiveState archive) {
        int number = getNextSegmentToWrite(archive);
        if (isWriting
                || number >= archive.getSealedSegmentEnd()
                || environment.clock().nanoTime() < writeRetryNs) {
            return;
        }
        isWriting = true;
        ArchiveSegment segment = archive.getSegment(number);
        directory.storeFile(
                number,
                segment::computeFingerprint,
                () -> SegmentFile.encodeSegment(segment),
                isStored -> {
                    if (!isStored) {
                        throw new StorageException(
                                disk, new DamagedSegmentException(number, "is damaged right after its write"));
                    }
                    isWriting = false;
                    setWrittenSegmentEnd(localNode, number + 1);
                },
                this::onWriteFailed);
    }

    /** The archive disks of a shard fill up together, so the records wait in the state for as long as the heap allows. */
    private void onWriteFailed(IOException error) {
        int pendingSegmentCount = getPendingSegmentCount();
        if (pendingSegmentCount > MAX_PENDING_SEGMENT_COUNT) {
            throw new StorageException(disk, error);
        }
        LoggerFactory.getLogger(Archiver.class)
                .error(
                        "Cannot write to {}: {}. {} segments wait in memory, and the replica stops above {}",
                        disk,
                        error.toString(),
                        pendingSegmentCount,
                        MAX_PENDING_SEGMENT_COUNT);
        isWriting = false;
        writeRetryNs = environment.clock().nanoTime() + WRITE_RETRY_INTERVAL_NS;
    }

    private int getPendingSegmentCount() {
        return state.get().getSealedSegmentEnd() - state.get().getStoredSegmentEnd();
    }

    private int getNextSegmentToWrite(ArchiveState archive) {
        return Math.max(writtenSegmentEnds[ReplicaIds.getReplica(localNode)], archive.getStoredSegmentEnd());
    }

    private void setWrittenSegmentEnd(int node, int end) {
        if (writtenSegmentEnds[ReplicaIds.getReplica(node)] != end) {
            writtenSegmentEnds[ReplicaIds.getReplica(node)] = end;
            resendTimeNs = Long.MIN_VALUE;
        }
    }

    private long sendProgress(ArchiveState archive, long nowNs) {
        int writtenEnd = writtenSegmentEnds[ReplicaIds.getReplica(localNode)];
        int leader = replica.getLeaderReplica();
        if (leader == ReplicatedLog.NO_LEADER || leader == ReplicaIds.getReplica(localNode)) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= resendTimeNs) {
            resendTimeNs = nowNs
                    + (writtenEnd > archive.getStoredSegmentEnd() ? RESEND_INTERVAL_NS : RETENTION_REPORT_INTERVAL_NS);
            byte[] message = Messages.encode(
                    new ArchiveProgressEncoder(),
                    progress -> progress.writtenSegmentEnd(writtenEnd).retentionDays(config.retentionDays()));
            int leaderNode = ReplicaIds.getNode(ReplicaIds.getGroup(localNode), leader);
            environment.network().send(leaderNode, new UnsafeBuffer(message), 0, message.length);
        }
        return resendTimeNs;
    }

    private long submitCheckpoint(ArchiveState archive, long nowNs) {
        int[] ends = writtenSegmentEnds;
        int medianEnd = Math.max(Math.min(ends[0], ends[1]), Math.min(Math.max(ends[0], ends[1]), ends[2]));
        int firstDay = archive.getCurrentDay().tradingDay() - retention.computeRetentionDays(nowNs);
        if (medianEnd <= archive.getStoredSegmentEnd()
                && firstDay <= archive.getFirstDay().tradingDay()
                && config.segmentBytes() == archive.getSegmentBytes()) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= resendTimeNs) {
            resendTimeNs = nowNs + RESEND_INTERVAL_NS;
            byte[] command = Messages.encode(
                    new ArchiveCheckpointEncoder(),
                    checkpoint -> checkpoint
                            .storedSegmentEnd(medianEnd)
                            .firstTradingDay(firstDay)
                            .segmentBytes(config.segmentBytes()));
            replica.submit(new UnsafeBuffer(command), 0, command.length);
        }
        return resendTimeNs;
    }

    private long deleteExpiredFiles(int firstSegment, long nowNs) {
        if (nowNs >= deletionTimeNs) {
            directory.deleteFilesBelow(deletedSegmentEnd);
            deletionTimeNs = Long.MAX_VALUE;
        }
        if (deletionTimeNs == Long.MAX_VALUE && firstSegment > deletedSegmentEnd) {
            deletedSegmentEnd = firstSegment;
            deletionTimeNs = nowNs + config.deletionDelayNs();
        }
        return deletionTimeNs;
    }
}
