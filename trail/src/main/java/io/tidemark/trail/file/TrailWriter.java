package io.tidemark.trail.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.client.core.Directory;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Appends to a trail in transactions. A commit first stores the lengths of the files that it will extend, then extends and syncs them, and
 * then stores the new positions. Opening the trail truncates the files of an unfinished commit, so each event is stored exactly once.
 */
public final class TrailWriter implements Closeable {
    private final Path directory;
    private final FileChannel lockFile;
    private Checkpoint checkpoint;

    /** Creates {@code directory} if it is missing, and locks it. */
    public TrailWriter(Path directory, long clusterId) throws IOException {
        this.directory = directory;
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-x---")));
        lockFile = FileChannel.open(directory.resolve(TrailLayout.LOCK_FILE), CREATE, WRITE);
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException(directory + " is in use by another recorder");
            }
            checkpoint = readCheckpoint(directory, clusterId);
            for (Map.Entry<String, Long> file : checkpoint.committedLengths().entrySet()) {
                truncateFile(directory.resolve(file.getKey()), file.getValue());
            }
            storeCheckpoint(checkpoint.withCommittedLengths(Map.of()));
            syncFile(directory.toAbsolutePath().resolve(".."));
        } catch (IOException | RuntimeException error) {
            lockFile.close();
            throw error;
        }
    }

    public Checkpoint getCheckpoint() {
        return checkpoint;
    }

    /** Makes the events in {@code parts} and the {@code gaps} durable, together with {@code progress}. After a failure, open the trail again. */
    public void commit(
            List<PartBuffer> parts,
            List<Gap> gaps,
            List<Checkpoint.Progress> progress,
            List<Directory.Contract> contracts)
            throws IOException {
        Map<String, Long> lengths = new TreeMap<>();
        for (PartBuffer part : parts) {
            lengths.put(part.getDataFile(), readLength(part.getDataFile()));
            lengths.put(part.getIndexFile(), readLength(part.getIndexFile()));
        }
        if (!gaps.isEmpty()) {
            lengths.put(TrailLayout.GAP_FILE, readLength(TrailLayout.GAP_FILE));
        }
        if (!lengths.isEmpty()) {
            storeCheckpoint(checkpoint.withCommittedLengths(lengths));
        }
        try {
            parts.parallelStream().forEach(part -> appendPart(part, contracts));
        } catch (UncheckedIOException error) {
            throw new IOException("cannot write to " + directory + ": " + error.getMessage(), error);
        }
        if (!gaps.isEmpty()) {
            String header = readLength(TrailLayout.GAP_FILE) == 0 ? Gap.HEADER : "";
            appendBytes(
                    TrailLayout.GAP_FILE,
                    gaps.stream()
                            .map(Gap::formatLine)
                            .collect(Collectors.joining("", header, ""))
                            .getBytes(UTF_8));
        }
        storeCheckpoint(new Checkpoint(Checkpoint.VERSION, checkpoint.clusterId(), progress, Map.of()));
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    private static Checkpoint readCheckpoint(Path directory, long clusterId) throws IOException {
        Optional<Checkpoint> stored = Checkpoint.read(directory);
        if (stored.isEmpty()) {
            try (Stream<Path> entries = Files.list(directory)) {
                if (entries.anyMatch(entry -> entry.getFileName().toString().matches("[0-9]{4}-[0-9]{2}-[0-9]{2}"))) {
                    throw new InvalidInputException(directory + " has recorded dates but no "
                            + TrailLayout.CHECKPOINT_FILE + ", so their events would repeat; use an empty directory");
                }
            }
            return new Checkpoint(Checkpoint.VERSION, clusterId, List.of(), Map.of());
        }
        if (stored.get().clusterId() != clusterId) {
            throw new InvalidInputException("%s holds the trail of cluster %016x, not %016x; use an empty directory"
                    .formatted(directory, stored.get().clusterId(), clusterId));
        }
        return stored.get();
    }

    /** The frames precede their index records, so a reader finds every frame that the index names. */
    private void appendPart(PartBuffer part, List<Directory.Contract> contracts) {
        try {
            var data = new ByteArrayOutputStream();
            var index = new ByteArrayOutputStream();
            boolean isNewFile = readLength(part.getDataFile()) == 0;
            if (isNewFile != (readLength(part.getIndexFile()) == 0)) {
                throw new IOException(
                        "only one of " + part.getDataFile() + " and its index exists; move both or neither");
            }
            part.encodeFrames(contracts, isNewFile, data, index);
            appendBytes(part.getDataFile(), data.toByteArray());
            appendBytes(part.getIndexFile(), index.toByteArray());
        } catch (IOException error) {
            throw new UncheckedIOException(error.getMessage(), error);
        }
    }

    private void appendBytes(String name, byte[] bytes) throws IOException {
        Path file = directory.resolve(name);
        Path parent = Objects.requireNonNull(file.getParent());
        boolean isNewFile = !Files.exists(file);
        Files.createDirectories(parent);
        Files.write(file, bytes, CREATE, APPEND);
        syncFile(file);
        if (isNewFile) {
            syncFile(parent);
            syncFile(directory);
        }
    }

    private long readLength(String name) throws IOException {
        Path file = directory.resolve(name);
        return Files.exists(file) ? Files.size(file) : 0;
    }

    private void storeCheckpoint(Checkpoint next) throws IOException {
        Path temporaryFile = directory.resolve(TrailLayout.CHECKPOINT_FILE + ".new");
        Files.write(temporaryFile, AdminJson.write(next));
        syncFile(temporaryFile);
        Files.move(temporaryFile, directory.resolve(TrailLayout.CHECKPOINT_FILE), ATOMIC_MOVE);
        syncFile(directory);
        checkpoint = next;
    }

    /** An empty file is deleted, because it is no valid Zstandard file. */
    private static void truncateFile(Path file, long length) throws IOException {
        if (length == 0) {
            if (Files.deleteIfExists(file)) {
                syncFile(Objects.requireNonNull(file.getParent()));
            }
        } else if (Files.exists(file)) {
            try (FileChannel channel = FileChannel.open(file, WRITE)) {
                if (channel.size() < length) {
                    throw new IOException(
                            file + " has " + channel.size() + " bytes, but " + length + " were committed");
                }
                channel.truncate(length).force(/* metaData= */ true);
            }
        }
    }

    private static void syncFile(Path fileOrDirectory) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrDirectory, READ)) {
            channel.force(/* metaData= */ true);
        }
    }
}
