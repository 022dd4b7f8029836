package io.tidemark.recovery.directory;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.recovery.checkpoint.StoredLog;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.file.NumberedFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The directories of a backup or a standby. {@code groups/GROUP/log-N/} has a replica's snapshots and segments from index {@code N} on. A
 * group gets a further one if its replicas have trimmed entries that were not copied yet.
 */
public record CopyLayout(Path root, GroupLayout layout) {
    static final String GROUPS_DIRECTORY = "groups";

    private static final NumberedFiles LOG_NAMES = new NumberedFiles("log-");

    /** Refuses a backup or a standby. Nodes would take it for a new cluster, because it has no replica's directory. */
    public static void checkIsNoCopy(Path path) {
        if (Files.isDirectory(path.resolve(GROUPS_DIRECTORY))) {
            throw new InvalidInputException(
                    path + " is a backup or a standby; 'tidemark cluster recover' makes a cluster of it");
        }
    }

    public Path getLogDirectory(int group, long snapshotIndex) {
        return getGroupDirectory(group).resolve(LOG_NAMES.formatName(snapshotIndex));
    }

    public Path getArchiveDirectory(int group) {
        return getGroupDirectory(group).resolve("archive");
    }

    public Path getGroupDirectory(int group) {
        return root.resolve(GROUPS_DIRECTORY).resolve(layout.getGroupName(group));
    }

    /** Returns the oldest first. */
    public List<Path> listLogDirectories(int group) {
        try {
            return Directories.listEntries(getGroupDirectory(group)).stream()
                    .filter(entry -> entry.getFileName().toString().startsWith(LOG_NAMES.prefix()))
                    .toList();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    public List<StoredLog> listLogs(int group) {
        return listLogDirectories(group).stream()
                .map(directory -> StoredLog.createForCopy(Directories.openDisk(directory)))
                .toList();
    }

    public List<Disk> listArchives(int group) {
        Path directory = getArchiveDirectory(group);
        return Files.isDirectory(directory) ? List.of(Directories.openDisk(directory)) : List.of();
    }
}
