package io.tidemark.recovery.copy;

import io.tidemark.recovery.checkpoint.Checkpoint;
import io.tidemark.recovery.checkpoint.StoredLog;
import io.tidemark.recovery.directory.CopyLayout;
import io.tidemark.recovery.directory.Directories;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Segment;
import io.tidemark.replication.log.file.SnapshotFile;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.server.archive.SegmentFile;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.export.ExportRoutes;
import io.tidemark.server.export.ExportRoutes.ReplicaStatus;
import io.tidemark.server.http.PlainHttpClient;
import java.io.Closeable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The copy of one group's committed log. One thread may follow the log while another copies snapshots and trims. */
public final class GroupCopy implements Closeable {
    /** A paused replica must not cost the 2 s that a standby may lag. */
    private static final Duration LOG_TIMEOUT = Duration.ofMillis(800);

    private static final long LEADER_RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    /** A log directory, and the index up to which it is durable. */
    private record SyncedLog(Path directory, long index, ReplicaDefinition source) {}

    private final ExportClient client;
    private final CopyLayout layout;
    private final int group;
    private final List<ReplicaDefinition> replicas;
    private final FileDownloads downloads;
    private int sourceIndex;
    private long leaderRetryNs = System.nanoTime();
    private Path directory;
    private @Nullable SegmentAppender appender;
    private volatile @Nullable SyncedLog syncedLog;

    /** Continues an earlier copy, if that is readable. */
    public GroupCopy(Topology topology, ExportClient client, CopyLayout layout, int group) {
        this.client = client;
        this.layout = layout;
        this.group = group;
        replicas = topology.nodes().stream()
                .filter(replica -> replica.getGroup() == group)
                .toList();
        sourceIndex = topology.getPreferredLeader(group) + topology.getSuccessorOffset(group);
        downloads = new FileDownloads(client, layout, group, replicas);
        List<Path> directories = layout.listLogDirectories(group);
        directory = directories.isEmpty() ? layout.getLogDirectory(group, 0) : directories.get(directories.size() - 1);
        try {
            if (!directories.isEmpty()) {
                Disk disk = Directories.openDisk(directory);
                var log = StoredLog.createForCopy(disk);
                appender =
                        new SegmentAppender(disk, log.openReader(Long.MAX_VALUE).getCommitIndex());
            }
        } catch (IOException error) {
            LoggerFactory.getLogger(GroupCopy.class).warn("Starting a new copy: {}", error.getMessage());
        }
    }

    public long getLastIndex() {
        return appender == null ? 0 : appender.getLastIndex();
    }

    /**
     * Copies what a follower knows to be committed, or else the leader.
     *
     * @return false if the group has no leader, so that it may have committed more
     * @throws IOException if no replica responds
     */
    public boolean copyCommittedRecords() throws IOException {
        List<String> problems = new ArrayList<>();
        for (int attempt = 0; attempt < replicas.size(); attempt++, sourceIndex++) {
            try {
                ReplicaStatus status = copyFromSource();
                if (status == ReplicaStatus.LEADER && System.nanoTime() - leaderRetryNs >= 0) {
                    leaderRetryNs = System.nanoTime() + LEADER_RETRY_INTERVAL_NS;
                    sourceIndex++;
                }
                if (status != ReplicaStatus.BEHIND) {
                    return true;
                }
            } catch (IOException error) {
                problems.add(error.getMessage());
            }
        }
        if (problems.size() == replicas.size()) {
            throw new IOException(
                    "cannot copy " + layout.layout().getGroupName(group) + ": " + String.join("; ", problems));
        }
        return false;
    }

    /** Copies the snapshot and the committed entries of a replica's directory, for a group that has no leader. */
    public void copyStoredLog(StoredLog log) throws IOException {
        CommittedLogReader reader = log.openReader(appender == null ? Long.MAX_VALUE : getLastIndex());
        long snapshotIndex = reader.getSnapshotIndex();
        SegmentAppender target = appender;
        if (target == null || snapshotIndex > target.getLastIndex()) {
            downloads.copyStoredSnapshot(log.disk(), snapshotIndex, layout.getLogDirectory(group, snapshotIndex));
            target = openLogDirectory(snapshotIndex);
        }
        while (reader.nextRecord()) {
            RecordBatch record = reader.getEntry();
            if (record.getIndex() > target.getLastIndex()) {
                byte[] bytes = new byte[record.getRecordLength()];
                record.getBuffer().getBytes(record.getRecordOffset(), bytes);
                target.appendRecords(bytes);
            }
        }
    }

    public void syncRecords() throws IOException {
        if (appender != null) {
            appender.syncRecords();
            syncedLog = new SyncedLog(directory, appender.getSyncedIndex(), getSource());
        }
    }

    public void copyArchive() throws IOException {
        downloads.copyArchive();
    }

    /** Copies the latest snapshot that the synced entries reach, so that they never have a gap. */
    public void copySnapshot() throws IOException {
        SyncedLog log = syncedLog;
        if (log != null) {
            downloads.copySnapshot(log.source, downloads.findSnapshotIndex(log.source, log.index), log.directory);
        }
    }

    /** Deletes what precedes the snapshot from which {@code checkpoint} was reached. */
    public void trimFiles(Checkpoint checkpoint) throws IOException {
        long snapshotIndex = checkpoint.getSnapshotIndex(group);
        Disk disk = checkpoint.getLog(group).disk();
        for (Path older : layout.listLogDirectories(group)) {
            if (older.toString().equals(disk.toString())) {
                break;
            }
            Directories.deleteTree(older);
        }
        for (long index : SnapshotFile.FILE_NAMES.listNumbers(disk)) {
            if (index < snapshotIndex) {
                disk.deleteFile(SnapshotFile.FILE_NAMES.formatName(index));
            }
        }
        List<Long> firstIndexes = Segment.listSequences(disk);
        for (int next = 1; next < firstIndexes.size() && firstIndexes.get(next) <= snapshotIndex + 1; next++) {
            disk.deleteFile(Segment.formatName(firstIndexes.get(next - 1)));
        }
        for (Disk archive : layout.listArchives(group)) {
            int firstNumber = checkpoint.getFirstArchiveNumber(group);
            for (int number : SegmentFile.listNumbers(archive)) {
                if (number < firstNumber) {
                    archive.deleteFile(SegmentFile.formatName(number));
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (appender != null) {
            appender.close();
        }
    }

    private ReplicaDefinition getSource() {
        return replicas.get(Math.floorMod(sourceIndex, replicas.size()));
    }

    private ReplicaStatus copyFromSource() throws IOException {
        SegmentAppender log = appender == null ? startLog() : appender;
        long endIndex = Long.MAX_VALUE;
        while (true) {
            PlainHttpClient.Result response =
                    client.sendRequest(getSource(), "/log/" + (log.getLastIndex() + 1), LOG_TIMEOUT);
            if (response.status() == HttpURLConnection.HTTP_GONE) {
                log = startLog();
                continue;
            }
            log.appendRecords(response.body());
            endIndex = Math.min(endIndex, Long.parseLong(response.getHeader(ExportRoutes.COMMIT_INDEX_HEADER)));
            if (log.getLastIndex() >= endIndex) {
                return ReplicaStatus.valueOf(response.getHeader(ExportRoutes.STATUS_HEADER));
            }
        }
    }

    /** The earlier directory stays until a checkpoint no longer needs it. */
    private SegmentAppender startLog() throws IOException {
        long snapshotIndex = downloads.findSnapshotIndex(getSource(), Long.MAX_VALUE);
        if (appender != null && snapshotIndex <= appender.getLastIndex()) {
            throw new IOException(
                    getSource().name() + " has neither entry " + (getLastIndex() + 1) + " nor a later snapshot");
        }
        downloads.copySnapshot(getSource(), snapshotIndex, layout.getLogDirectory(group, snapshotIndex));
        return openLogDirectory(snapshotIndex);
    }

    private SegmentAppender openLogDirectory(long snapshotIndex) throws IOException {
        close();
        Path newDirectory = layout.getLogDirectory(group, snapshotIndex);
        appender = new SegmentAppender(Directories.createDisk(newDirectory), snapshotIndex);
        directory = newDirectory;
        return appender;
    }
}
