package io.tidemark.recovery.copy;

import io.tidemark.protocol.Role;
import io.tidemark.recovery.directory.CopyLayout;
import io.tidemark.recovery.directory.Directories;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.file.SnapshotFile;
import io.tidemark.server.archive.SegmentFile;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.export.ExportRoutes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/** Downloads the snapshots and archive files of one group. A file gets its name only once it is verified and synced. Thread-safe. */
final class FileDownloads {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ExportClient client;
    private final CopyLayout layout;
    private final int group;
    private final List<ReplicaDefinition> replicas;

    FileDownloads(ExportClient client, CopyLayout layout, int group, List<ReplicaDefinition> replicas) {
        this.client = client;
        this.layout = layout;
        this.group = group;
        this.replicas = replicas;
    }

    /** Returns the index of the replica's latest snapshot up to {@code maxIndex}, or 0. */
    long findSnapshotIndex(ReplicaDefinition replica, long maxIndex) throws IOException {
        return listNumbers(replica, SnapshotFile.FILE_NAMES.prefix())
                .filter(index -> index <= maxIndex)
                .max()
                .orElse(0);
    }

    /** First completes the archive, so that a stored snapshot refers to no missing file. */
    synchronized void copySnapshot(ReplicaDefinition replica, long index, Path logDirectory) throws IOException {
        String name = SnapshotFile.FILE_NAMES.formatName(index);
        if (index == 0 || Files.exists(logDirectory.resolve(name))) {
            return;
        }
        copyArchive();
        try (DiskFile file = downloadFile(replica, name).openReadOnlyFile(name)) {
            if (!SnapshotFile.isIntact(file)) {
                throw new IOException(name + " of " + replica.name() + " is damaged");
            }
        }
        publishFile(name, logDirectory);
    }

    void copyStoredSnapshot(Disk source, long index, Path logDirectory) throws IOException {
        if (index > 0) {
            String name = SnapshotFile.FILE_NAMES.formatName(index);
            try (DiskFile file = source.openReadOnlyFile(name)) {
                ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
                file.read(0, content);
                Directories.writeFile(logDirectory, name, content.array());
            }
        }
    }

    /** Only two replicas need to have a file. The verification of a checkpoint finds one that none could deliver. */
    synchronized void copyArchive() throws IOException {
        if (layout.layout().getRole(group) != Role.LEDGER) {
            return;
        }
        Path directory = layout.getArchiveDirectory(group);
        Directories.createDisk(directory);
        for (ReplicaDefinition replica : replicas) {
            try {
                for (long number : listNumbers(replica, "archive-").toArray()) {
                    copyArchiveFile(replica, Math.toIntExact(number), directory);
                }
            } catch (IOException error) {
                LoggerFactory.getLogger(FileDownloads.class)
                        .warn("Skipping a copy of the archive: {}", error.getMessage());
            }
        }
    }

    private void copyArchiveFile(ReplicaDefinition replica, int number, Path directory) throws IOException {
        String name = SegmentFile.formatName(number);
        if (!Files.exists(directory.resolve(name))) {
            try (SegmentFile file = SegmentFile.open(downloadFile(replica, name), number)) {
                file.verifyBlocks();
            }
            publishFile(name, directory);
        }
    }

    private LongStream listNumbers(ReplicaDefinition replica, String prefix) throws IOException {
        return client.sendRequest(replica, "/files", TIMEOUT)
                .getText()
                .lines()
                .filter(name -> name.startsWith(prefix))
                .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
                .sorted();
    }

    /** Returns the directory of the new file. */
    private Disk downloadFile(ReplicaDefinition replica, String name) throws IOException {
        Disk disk = Directories.createDisk(getIncomingDirectory());
        for (String abandonedName : disk.listFiles()) {
            disk.deleteFile(abandonedName);
        }
        try (DiskFile file = disk.openFile(name)) {
            int length = ExportRoutes.CHUNK_LENGTH;
            for (long offset = 0; length == ExportRoutes.CHUNK_LENGTH; offset += length) {
                byte[] chunk = client.sendRequest(replica, "/files/" + name + "/" + offset, TIMEOUT)
                        .body();
                file.write(offset, ByteBuffer.wrap(chunk));
                length = chunk.length;
            }
            file.sync();
        }
        return disk;
    }

    private void publishFile(String name, Path directory) throws IOException {
        Disk disk = Directories.createDisk(directory);
        Files.move(getIncomingDirectory().resolve(name), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        disk.syncDirectory();
    }

    private Path getIncomingDirectory() {
        return layout.getGroupDirectory(group).resolve("incoming");
    }
}
