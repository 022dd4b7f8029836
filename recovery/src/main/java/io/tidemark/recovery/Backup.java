package io.tidemark.recovery;

import io.tidemark.recovery.checkpoint.Checkpoint;
import io.tidemark.recovery.checkpoint.GroupTasks;
import io.tidemark.recovery.checkpoint.StateFactory;
import io.tidemark.recovery.checkpoint.StoredLog;
import io.tidemark.recovery.copy.ExportClient;
import io.tidemark.recovery.copy.GroupCopy;
import io.tidemark.recovery.directory.ConfigFiles;
import io.tidemark.recovery.directory.CopyLayout;
import io.tidemark.recovery.directory.Directories;
import io.tidemark.recovery.directory.Manifest;
import io.tidemark.recovery.directory.Origin;
import io.tidemark.recovery.directory.OutputDirectory;
import io.tidemark.recovery.directory.Source;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Copies a running cluster, and proves by a replay that the copy has a checkpoint with everything that was committed at the start. */
public final class Backup {
    /** By then a follower knows of a commit. The delay doubles with each attempt, so that they outlast a failover. */
    private static final long FIRST_DELAY_MS = 300;

    private static final int MAX_ATTEMPT_COUNT = 5;

    private final Topology topology;
    private final CopyLayout layout;
    private final List<GroupCopy> groups;
    private @Nullable Source localReplicas;

    private Backup(Topology topology, Path directory) {
        this.topology = topology;
        layout = new CopyLayout(directory, topology.layout());
        var client = new ExportClient(topology);
        groups = IntStream.range(0, topology.layout().getGroupCount())
                .mapToObj(group -> new GroupCopy(topology, client, layout, group))
                .toList();
    }

    /** Returns the Unix time of the checkpoint. */
    public static long writeBackup(Topology topology, Path directory) throws IOException, InterruptedException {
        try (OutputDirectory output = OutputDirectory.create(directory)) {
            var backup = new Backup(topology, output.getPath());
            Checkpoint checkpoint;
            try {
                checkpoint = backup.copyCheckpoint();
            } finally {
                CloseHelper.quietCloseAll(backup.groups);
            }
            copyConfiguration(topology, output.getPath());
            Manifest.writeManifest(output.getPath());
            output.markComplete();
            return checkpoint.getWallTimesUs().getMax();
        }
    }

    static void copyConfiguration(Topology topology, Path directory) throws IOException {
        ConfigFiles.copyFiles(topology.exchangeFile(), List.of(topology), List.of(), directory);
        Origin.writeOrigin(topology, directory);
        ClusterFiles.writePublicFile(
                directory.resolve(ClusterFiles.TOPOLOGY_FILE), ConfigFiles.readTopologyText(topology));
    }

    private Checkpoint copyCheckpoint() throws IOException, InterruptedException {
        StateFactory factory = StateFactory.create(topology);
        // The archive may take hours, for which no replica retains its log.
        for (GroupCopy group : groups) {
            group.copyArchive();
        }
        List<Long> requiredIndexes = copyLogs();
        for (int attempt = 1; ; attempt++) {
            Thread.sleep(FIRST_DELAY_MS << (attempt - 1));
            copyLogs();
            try {
                Checkpoint checkpoint = Checkpoint.find(factory, layout::listLogs);
                checkIncludes(checkpoint, requiredIndexes);
                verifyArchives(checkpoint);
                return checkpoint;
            } catch (IOException error) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw new IOException(
                            error.getMessage() + "; repeat the backup once every group has a leader", error);
                }
            }
            for (GroupCopy group : groups) {
                group.copyArchive();
            }
        }
    }

    /** Returns each group's last index. */
    private List<Long> copyLogs() throws IOException {
        localReplicas = null;
        return GroupTasks.mapGroups(groups.size(), group -> {
            GroupCopy copy = groups.get(group);
            copyLog(copy, group);
            copy.syncRecords();
            return copy.getLastIndex();
        });
    }

    /** A group without a leader holds up no backup if its directories are on this machine. */
    private void copyLog(GroupCopy copy, int group) throws IOException {
        try {
            if (copy.copyCommittedRecords()) {
                return;
            }
        } catch (IOException noResponse) {
            if (getOrOpenLocalReplicas().logs().apply(group).isEmpty()) {
                throw noResponse;
            }
        }
        for (StoredLog log :
                StoredLog.proveMajorityEntries(getOrOpenLocalReplicas().logs().apply(group))) {
            try {
                copy.copyStoredLog(log);
            } catch (IOException error) {
                LoggerFactory.getLogger(Backup.class).warn("Skipping a replica: {}", error.getMessage());
            }
        }
    }

    private synchronized Source getOrOpenLocalReplicas() throws IOException {
        if (localReplicas == null) {
            localReplicas = Source.openReplicas(topology);
        }
        return localReplicas;
    }

    /** Adds the files that no running replica has delivered. */
    private void verifyArchives(Checkpoint checkpoint) throws IOException {
        checkpoint.readArchives(
                group -> Stream.concat(
                                layout.listArchives(group).stream(),
                                topology.nodes().stream()
                                        .filter(replica -> replica.getGroup() == group)
                                        .map(replica -> Directories.openDisk(replica.getArchiveDirectory())))
                        .toList(),
                (group, name, content) -> {
                    Path file = layout.getArchiveDirectory(group).resolve(name);
                    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
                        Directories.writeFile(layout.getArchiveDirectory(group), name, content);
                    }
                });
    }

    private void checkIncludes(Checkpoint checkpoint, List<Long> requiredIndexes) throws IOException {
        for (int group = 0; group < groups.size(); group++) {
            if (checkpoint.getIndex(group) < requiredIndexes.get(group)) {
                throw new IOException("entry " + (checkpoint.getIndex(group) + 1) + " of "
                        + topology.layout().getGroupName(group) + " depends on entries that no replica has delivered");
            }
        }
    }
}
